# Rolling upgrades

## The problem

Every upgrade up to 0.3.0 stopped the store. The handshake took one format number, the codecs wrote fields by position, and opening a folder relabelled it.
So two releases could not talk, and a node could not go back.

## The design

- **One number line.** A release has a range of cluster versions. A link runs at the newest that both ends have, which says what the peer can *decode*. The map's version says what is *on*.
- **Protobuf** for peer messages, the map and the handshake. Keys, entries and items follow the message by hand, so values are still copied once. `QuorumCodec` is unchanged.
- **A codec instance for each version,** chosen at the handshake, so no message pays for the choice.
- **The version rises in two steps.** Each node saves a pledge that its folder will refuse older releases. Then the leader raises the map, only if the pledgers are exactly its members.
- **Replicas don't hear a peer whose release lacks the version.** That covers the disk that is put back to before its pledge.
- **A node's version never falls.** It is in a control file of its own. A node that is above its map asks the leader to raise it again, and a rebuilt map takes the highest.

## Options

| Question | Option | Why it lost, or won |
|---|---|---|
| Library | `protobuf-javalite`, 1.0 MB. It is in 904ac218 | It needs `sun.misc.Unsafe`. The client printed a warning on Java 25, and failed with `--sun-misc-unsafe-memory-access=deny`. It is also slower: see below |
| | JSON, as control messages have | Paxos rounds use these messages, and the client would need Jackson |
| | **`protobuf-java`**, 1.8 MB, shaded in the client's bundle | No `Unsafe`, and generated code in place of reflection |
| Values | In `bytes` fields | Two more copies of up to 8 MiB at each end |
| Unknown fields of the map | Forbid them until the version rises | An older client would still compute another digest, and be sent whole maps for ever |
| | **Records that wrap their Protobuf message** | Copies, deltas and the digest carry fields that they don't know. Adding one touches no codec |
| The race with a node that goes back | Check, and then raise | The rise can commit late, after a leaderless spell, or return from a lost fork. An operator who was told "not finished" may have rolled every node back by then, and all would end at once |
| | A "raising" state in the map, which the leader can withdraw | A folder with that map can't tell whether the newer release confirmed it. And it needs a field in every roll call |
| | **A pledge that is never withdrawn** | Simple. Its cost: a finish that is interrupted between its two steps leaves some nodes unable to go back. `status` says so |
| Control messages | Convert them to Protobuf | They are few, and MicroRaft's are beans. `ControlSchemaIT` compares their records with the previous release's instead |

Only the library was tried both ways. The rest is reasoning.

## What it costs

One thread encoded and decoded an `Accept` with a 100-byte record half a million times, on a busy EPYC VM. The times are the thread's CPU time.

| Codec | Both ways | Allocated | Frame | First use |
|---|---|---|---|---|
| 0.3.0, by hand | 0.25 to 0.4 µs | 1.1 kB | 434 bytes | 9 ms |
| Lite runtime | 4 to 5 µs | 4.3 kB | 370 bytes | 55 ms |
| Full runtime | 2.2 to 2.6 µs | 5.8 kB | 370 bytes | 80 ms |

So each exchange between replicas costs about 2 µs more, and a conditional write has about a dozen. Plain reads and writes have none.
The profile is flat, and nearly all of it is the standing that heads every exchange. To win it back, send the standing of a Paxos step only when it has changed,
or write the same bytes by hand, which needs no new version.

## What went wrong on the way

- I took the lite runtime for its size, and found its need for `Unsafe` only when I measured it.
- I first meant the pledge alone to make the rise safe. It can't: any restart may be from an old copy of the disk, and restoring a snapshot is just what an operator tries in order to go back.
- My first scenario for the screen on older peers passed without the screen. A node that starts gets no lease until it has the newest map, and then ends.
  The screen matters only for a node that already runs when the rise commits, which the scenario now plays.
- A digest that always mixed in the new fields would have made 0.3.0's Raft logs skip their own changes, since each holds the digest of its base. So empty fields add nothing.

## Tests

There is no version 2 yet, and no feature was invented for it. The simulator hands nodes a range, and real processes take one from `steadytail.test.newestVersion`.
So the tests cross a real rise of the number, with its pledges and refusals, but convert no data. The first release with a new format must add that.
A fifth of all seeds upgrade, go back and try to finish at random, amid their other faults. `sim/teeth/upgrades.txt` has the breaks.

The rolling test on real processes has failed once. Two of an older client's 7,954 conditional writes were refused at their 1 s deadline, on one contended key, a second after a node had started.
No answer was wrong. The test had four cores of a machine whose load was 130 on 32. Plain reads took up to 465 ms in that second, and a conditional write makes six round trips.
So I take a starved, cold process for the cause, but I have not shown it. The test's limits were left as they are.
It passed before and after that, on other commits. In the later run, the processes waited two to three times as long for a core as they ran.
If it recurs on a quiet machine, look first at a node that has just started being the first choice to propose.
