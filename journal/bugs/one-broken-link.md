# One broken link to the map's leader got a serving node removed

**Found by** an independent tester (a model) of membership.

**How it showed.** Traffic between the leader and one node was dropped. That node served on, and after `replace-after` it was removed for good.

**Cause.** The roll call routed the nodes *below* a silent one through others, but the silent one itself always had the same caller.

**Fix.** A caller also adds each node that it finds silent to another part of its list, and to a different part from round to round (`RollCall.askForSecondOpinions`).

**Test.** `BrokenLinkTest`.

**Cost.** A few more calls to a dead node in each round.
