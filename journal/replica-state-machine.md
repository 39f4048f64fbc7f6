# One state machine for a replica

## The problem

A review counted 16 public fields in `PartitionState`, assigned from 11 other classes. A suspect disk was described by three flags and two conditions on eras.
The choice of sources was spread over `Fencing.choose`, with nine exits, and `Coverage`, `Trustees` and `Reliance`. All four read live state, and one of their questions, `allowsLoss`, started a canvass of the cluster.
So the rule on which every promise rests could be tested only by running clusters. The saved state was a list of fields, whose decoder had ten branches for old layouts.

## What was built

| Step | Commit | Check |
|---|---|---|
| Private state, named transitions, `DiskTrust` and `QuorumMode` | 8c0d2c32 | The scenarios, unchanged, and new seeds |
| `Recovery`, a pure function of a `Situation` and the peers' answers | 710a0ce0 | The same, and `RecoveryTest` |
| The state as Protobuf, with formats 1 to 4 converted in `StateFormats` | 99385de2 | Bytes that 0.3.0 encoded, in `StateFormatsTest`; the folders of `compat/releases` |

Two things changed on purpose. Asking for a canvass is now a decision of its own, made only before a fence. And the doubt whether the node was given up is judged last, so `status` names a double loss meanwhile.

## Options

| Question | Option | Verdict |
|---|---|---|
| Disk trust | Store all six states | Stale and rolled back follow from the eras, which peers are shown. Storing them twice allows disagreement, so four are stored and `trust()` derives the rest |
| | Records in a sealed interface | None has a field, so an enum says the same |
| Quorum mode | Keep the member that is out in it | The fence has that, and travels in every vote |
| One function or three | One call from a start to a vote | Sources fail during a pull, so the same rules are asked again: `decide`, `steer` and `areEnough` share one `Situation` |
| The test | Compare with a table of expected decisions | That is a second copy of the function. The test instead asks whether the chosen disks meet every pair that could have acknowledged a write |

`RecoveryTest` takes about 2 s, and by itself catches 12 of the 21 breaks in `Recovery` and `Situation`. Scenarios catch the other nine. It does not model time: whether a seal can outlive its term, for one, is left to the simulator.

## Old formats that could not be converted away

The review wanted three more gone. Each is a state that a folder of format 4 can also be in, so no conversion of formats 1 to 3 would remove it.

| Leftover | Conversion considered | Why not |
|---|---|---|
| `Eras.hasSettledItsPurges`: purged, with no settled floor | Take the floor as settled | That claims that every write at or below it is on all replicas, which one disk can't know. A member that is away would later bring a higher "settled" floor, with no proof |
| `Tenure.supersedes` breaks a tie at `since == 0` by epoch | Set `since` to the epoch | Holders may have saved different epochs for the same members, and founders have zero too |
| `Receipts.read` shortens large values | Rewrite the records | They are items, so opening would have to read and rewrite them all, to save one call |

## The size of a state

A state must fit in 3 KiB, of which a filter of stranded keys takes two. Protobuf adds tags and saves on small numbers, so `StateFormatsTest` builds the largest state and checks it. A new field belongs in that test.
