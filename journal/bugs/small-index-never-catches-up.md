# A node with a much smaller index never catches up (no fix)

**How it shows.** The other two admit keys by their own budgets, and the third has no room for them. `status` names the node and its setting.

**Why no rule cures it.** While the third is down, the other two must take new keys. They can't tell a node that will return with an equal index from one that will return with a smaller one.
Once those keys are confirmed, the third can hold them only by passing the limit that its operator set.

Refusing new keys while a running peer is full would cover only the case in which it never stops. It would also make a small node worse than a dead one, which `SmallIndexTest.itIsNoWorseThanADeadNode` forbids.

**Test.** `SmallIndexTest.keysAreAdmittedThatTheThirdCopyHasNoRoomFor`, which is expected to fail.

**Checked** by a checker (a model) who did not write it. It is sound for a node whose index shrinks, since every key must be in memory. For one that was always small it is a choice: its peers could remember its budget and refuse new keys, which trades two copies for an outage.
The test demands both every key and a healthy cluster, so only an index that can leave memory would pass it.
