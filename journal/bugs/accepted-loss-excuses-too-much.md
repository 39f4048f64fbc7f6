# In the simulator, an accepted loss excused too much

**Found by** an independent reviewer (a model), from reading the checks.

**How it showed.** It did not, which was the trouble. Five faults were planted, and the checks missed each:

| Planted | Why it passed |
|---|---|
| The last copy of a value is dropped, in a partition whose nodes restart as the command begins | Every key was excused if its partition had fewer than two whole members. `Remains` covers only those that are seen to wait |
| The last copy of a tombstone is dropped, and an old disk's value returns | `Remains` asks nothing of a key that has a tombstone |
| A disk that calls itself good lacks an acknowledged key, so the last copy is sifted away | `Remains` takes the nodes' word for which disks are good |
| Reads of an excused key are never answered | Excused keys were left out of the last reading |
| A scan lists a key that nobody wrote | Excusing one key erased every scan |

`Remains` also checked nothing if one member had never shown a standing.

**Fix.** `Excuses` opens a copy of every node's folders before the first command, whether or not the node runs. It asks the history whether a read could have returned the newest readable copy of each key.
Only if not is the key excused, and only once its partition has asked for the operator or recorded a loss. A copy that the command can't reach, or that the operator discards, may count or not.
An excused key must still be served, with what its copies hold. `Remains` stays, since it also demands writes that were never acknowledged. It takes a member without a standing for a bad disk.

Of the keys in lost partitions, 7% are now excused. All were before.

**A wrong first try** looked only at items. One run in 6,600 with lost disks then failed: a delete was on no disk, and a record that was still open brought back the value before it. Open proposals now count as copies that may be used (`OpenRoundAtLossScenariosTest`).

**Options not taken.**

- Taking `Remains` later for the other partitions. It needs standings from each member's present life, and would still go by their word.
- Reading the values from the running nodes. That would tell them of damage which they should have to find themselves.
- Holding the command back until every node is up. No run would then race it against a restart.

**Tests.** `AftermathScenariosTest` and `HistoryTest` plant the five. Without the drop, the first three histories pass. The missing standing has no test.

**Cost.** None to the product. One run in ten opens its folders once more.
