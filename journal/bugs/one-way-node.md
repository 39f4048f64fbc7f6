# A node that connects in one direction only stopped every key

**Found by** independent testers (models) of the core and of membership. The other direction was found by reading.

**How it showed.** One node's port was closed, while it could still call out. A restart of another node then stopped every key until the port was opened.
The same followed if a node restarted and could be called, but could not call one of its peers.

**Cause.** In the first case the others sealed it out. It heard so over its own links, and reserved a term, which ended the seal, again and again.
In the second it answered pings, so it was never sealed out. But it could not fence, so its disk was never checked, and nobody could catch up from it.

**Fix.** Each `Standing` has a `Presence`. It says whether the sender's own calls reach the receiver, and a replica that has fenced before and is left out stays aside until some peer says so.
It also says whether the sender is *mute*: unfenced, with a member long silent. The other two then seal it out, and restart through that seal.
Neither touches safety: one delays a reservation, and a seal is safe at any time.

**Tests.** `OneWayScenariosTest`.

**Cost.** A node that returns from a freeze or a split fences only once a peer's link to it is up again. One that restarts and can't be called still ends the seal once, for 3 to 6 s.
