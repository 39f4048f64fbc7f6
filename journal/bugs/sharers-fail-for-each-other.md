# Callers who shared a request failed for each other's reasons

**Found by** an independent tester (a model) of the Redis port. A reader (a model) suspected the same of refusals, and the search for others found the rest.

**How it showed.**

| One caller sent | Others in its request got |
|---|---|
| Pipelined transactions, each with an `HGETALL` of 900 KB | "Values of at most 1 MiB", plain `HSET`s too |
| `EXPIRE` or `SET EX`, while the clocks disagreed | `REFUSED` for `INCR` or a plain `SET` |
| A write that needs room on full disks, or a newer cluster version | `REFUSED` for what needs neither |
| A script that ended its worker | `REFUSED` for harmless scripts |

One transaction with a write and five such `HGETALL`s failed by itself, though eight are allowed.

**Cause.** A request fails as a whole, and its failure was handed to everyone in it. Only answers of over 4 MiB made callers go alone, and not the commands of one pipeline.

**Fix.** Rule C14: nobody hears of a failure that another may have caused.

- `SharedChanges` halves a voided request. After a refusal it regroups the callers by what they need of the replicas, and refuses only those who needed all of it. A caller whose script was refused goes alone.
- `ChangeCall` runs its first command again without its riders, within the same deadline. While it has riders, a refused script voids them all, which keeps their order.
- Plain puts share only with puts that need the time as much.
- A lone transaction whose values overflow asks for the value that it finds, and `Replay` works out its reads' replies. At first that [lost data](replay-applies-a-wrong-type.md).
- The coordinator's trial now notices answers that overflow. A voided round gives the key a new version, so a watch would fail on every second try.

**Options that lost.** Sending everyone alone after any refusal is simpler, but under overload it turns one round into a thousand. Larger messages would need a new cluster version, and more memory on every replica.

**Not done.** A transaction that has a script can't be replayed, so its replies still total at most 4 MiB, as its error now says. Callers still wait in line behind each other, which counts against their deadlines.
Before `upgrade finish`, a command of the newer version that would change nothing is answered if it is alone, and refused with the rest if it is not.

**Tests.** `SharingTest`, and in `HotKeyPipelineTest` the tests of conditional writes, a runaway script and eight large values.

**Cost.** Nothing while requests succeed, except that a write which reads first encodes its answers once more. One greedy caller among n costs about 2 log n more requests. A refused pipeline tries its first command twice.
A hot key can have 16 puts under way in place of 8, and a pipeline that alternates `SET` with `SET EX` on one key shares no writes.
