# `accept-loss` never ended the wait for a damaged value and a removed node

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Keys were written while n2 was down. Then n0 died and was removed, and a few of those values rotted on n1. `status` asked for `accept-loss n0 n1`, which exited with 0, and then asked for it again, for ever.
The partitions got no third copy, the damaged keys and `SCAN` were refused, and `backup` did not end. It was the same if n0 ran again with its intact folder. No answer was wrong.

**Cause.** `Healing` gave a value up only once no peer's disk counted as lost, and never heard of the acceptance. An emptied peer stops counting when it has caught up. A removed one stops only when it is replaced,
but `Mover` begins no move while a member has a damaged value. Each waited for the other. Only `Salvage` asked removed nodes for their copies, and it runs only for a known-bad disk.

**The way out without the fix** was to run `accept-loss`, and then to write or delete each key whose reads were still refused. Nothing listed them. Before the command, writes and deletes were refused too.

**Fix.** The order now reaches `Healing`. It counts only if it names this node and every lost peer, those peers are removed, and it lists the partition's keepers. It lapses when the damage is gone, or at a restart.
Each keeper is asked first, and only the very version that is damaged is taken from it, so no old copy changes a key. A value is given up only once all have answered that they lack it.
The disk is then known bad, and catches up as after any accepted loss. With a silent keeper, `status` asks for the command again. With one that can't read the value, the key waits.

Leaving the keepers to `Salvage` would not do: the value would be forgotten first, and `Salvage` skips a key that is absent and below the floor of purges.

**Test.** `DamageAfterRemovalScenariosTest`, and five breaks in `sim/teeth/accept-loss.txt`. On real processes, one command now ends the wait, and no value is lost if the removed node runs.

**Cost.** No format or message changes. When values are given up, the partition has one voter, and so serves nothing, until the damaged member has listed the others' keys. That also waits while two nodes anywhere are silent.
