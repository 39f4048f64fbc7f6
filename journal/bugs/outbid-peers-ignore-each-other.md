# A given-up disk and an emptied one waited for each other for ever

**Found by** a developer (a model), in a draft of a scenario of [repeated losses](given-up-disk-counts-as-the-good-copy.md).

**Cause.** Each knew a higher bid than the other node made. A replica ignored all that an outbid process said, so neither learned which bid to beat.

**Fix.** It takes one thing from such a peer: the highest bid for its own node. It takes none that would end it, so a process that has lost can still stop nobody.

**Test.** `SecondLossScenariosTest.aGivenUpDiskAndAnEmptyOneComeToHearEachOther`, with a break in `sim/teeth/bids.txt`.

**Cost.** None.
