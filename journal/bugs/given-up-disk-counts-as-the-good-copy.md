# A disk that one `accept-loss` gave up counted as the good copy at the next

**Found by** an independent tester (a model) of [the fix before](second-loss-uses-a-given-up-copy.md).

**How it showed.** A member got back a disk that had been given up before it sealed. Only a removed node remembered that loss. The next command merged the old disk's values, which undid 200 acknowledged increments and 200 deletes.

**Cause.** The command asked only the good member about earlier losses, and a disk that has missed one looks good until it hears of it.

**Fix.** Only a whole member's record goes before the others. Otherwise the highest mark counts, and `Worth` judges the member's copy by it like any other. `Loss` counts a given-up copy as a lost disk, so the printed cost is right.

Hearing the others only if the member has no record at all would miss a disk that remembers a still earlier loss.

**Tests.** `aGivenUpDiskIsNotTheGoodCopyThoughNoMemberDoubtsIt` and `norIsOneThatRemembersAStillEarlierLoss` in `SecondLossScenariosTest`, with two breaks in `sim/teeth/losses.txt`.

**Cost.** No format or message changes. By reading: if the map has forgotten its count of losses, a running removed node has a higher mark from before, and the one good member has restarted, that member's copy is wrongly set aside. It is not erased, and the partition waits until the member is named. Before, the two copies were merged.

A first draft of the scenario also showed [an outage](outbid-peers-ignore-each-other.md).
