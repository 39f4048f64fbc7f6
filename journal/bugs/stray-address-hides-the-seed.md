# An empty node never joined if another cluster answered first under each seed's name

**Found by** reading, and shown by a developer (a model) with two listeners under one name.

**Cause.** A link tries first the address that last worked. The other cluster's had, so every new poll went back to it.

**Fix.** When a poll rules a cluster out, the name's next address is tried first from then on. Taking the addresses in turn for every link would let a client that knows no name change clusters from one start to the next.

**Test.** `SharedSeedNameTest`. It had expected one poll to find the cluster. It now begins a second, as a node does, while the other cluster still answers.

**Cost.** None.
