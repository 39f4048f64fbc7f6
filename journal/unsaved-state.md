# A partition's transitions mark its state unsaved

**Verdict.** A transition of `PartitionState` now marks a running replica's state unsaved. That holds back messages and votes for writes, as a save in flight does,
and the state is saved before the next message, or by the next tick. So a forgotten `save()` no longer shows a peer what a crash could take back.

Nothing else changed: 230 new seeds in each of the four modes gave the same fingerprint of every event before and after (`sim --seeds 30 --from 7000001`, and 200 from 7100001).
A request reads one more field of an object that it reads anyway. That was not timed.

Seven calls of `save()` went. The others stay where a change must take effect at once, or have its place in the log: a mark of damage must precede the drop of the records.
A copy without a running replica is still saved by its `Holding`. Cursors, purge marks and notes on votes don't mark the state.

| Option that lost | Why |
|---|---|
| Each transition saves at once (not built) | The log keeps any prefix, so a crash could leave half of a change that has several steps |
| Every save waits for the end of the loop's turn (not built) | Some entries must precede the state in the log, and others follow it |
| Check at each transition that no era is ahead of admission (tried) | `ReturnAfterLossScenariosTest` builds a state through such a step. The check stays with the save |
