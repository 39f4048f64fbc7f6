# A rejoined standby trusted its old checkpoint

**Found by** an independent tester (a model) of the standby, and by a model that read the code.

**How it showed.** West was promoted for a drill, 500 of its 1,000 keys were deleted or overwritten, and it rejoined east. East was lost before a new copy was made.
`status` and `promote` said that west had every write, and `promote` needed no `--force`. When east came back, the file of `rejoin` had none of the 500, and the mirror then removed them from east too.

**Cause.** A checkpoint names the generation of the gate that it was made under, but only the mirror's cursor was held to that. Its time counted for ever, and a new mirror carried it on through its copy.

**Fix.** All of a checkpoint counts only in its own generation (`Checkpoint.ifTrueOf`). `rejoin` reads the checkpoint of a cluster that is a primary by then, so every gate now says in which generation its cluster was last a standby.
That number takes a place that only a standby's gate used, and that release 0.4.0 keeps and passes on. So no format changes.

A `promote` that is repeated now finds the checkpoint too, and prints its time. It used to print none.

**Options that were dropped,** both on paper.

| Option | Why not |
|---|---|
| `rejoin` erases the checkpoint | It can write only once the role has changed, and may be killed in between. Standbys that have rejoined already would stay wrong |
| `promote` erases one that is not true | It would need room to write, and a term that a restarting mirror can take from it |

**Tests.** `PromotionScenariosTest`, whose first five scenarios failed before.

**Cost.** `promote` after `resync` needs `--force` until a copy has finished, as the reference always said. A gate that release 0.4.0 opened names no generation, so `rejoin` then saves every key.

**What remains.** A mirror of 0.4.0 saves the old time under the new generation, where it can't be told from a true one. That ends with its copy, or with `resync`.
