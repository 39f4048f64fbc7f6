# `accept-loss` never ended the wait for a damaged value and a removed node (open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Keys were written while n2 was down. Then n0 died and was removed, and a few of those values rotted on n1. `status` asked for `accept-loss n0 n1`, which exited with 0, and then asked for it again, for ever.
The partitions got no third copy, the damaged keys and `SCAN` were refused, and `backup` did not end. It was the same if n0 ran again with its intact folder. No answer was wrong.

**Cause.** `Healing` gave a value up only once no peer's disk counted as lost, and never heard of the acceptance. An emptied peer stops counting when it has caught up. A removed one stops only when it is replaced,
but `Mover` begins no move while a member has a damaged value. Each waited for the other. Only `Salvage` asked removed nodes for their copies, and it runs only for a known-bad disk.

**Way out.** After `accept-loss`, write or delete each key whose reads are refused. Nothing lists them.

**Test.** `DamageAfterRemovalScenariosTest` is expected to fail.
