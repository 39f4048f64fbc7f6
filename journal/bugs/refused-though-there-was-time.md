# Requests were refused although there was time to serve them

**Fixed** for stalls, and for callers whose line fits their time. **Open** for nodes so short of CPU that it does not. The rules on this page are replaced by [the window of what was served](../served-rate-window.md).

**Found by** developers and independent testers (models), after [the fix for overload](crowd-swamps-replicas.md) and [that for memory](prompt-clients-closed.md), which caused it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Pipelined `SET`s were refused on nodes that had just started, and 380 after a stall of 0.45 s | A client refused on a guess at the wait in its line, made from the slow spell's times. Each refusal let the pipeline send another | It guesses only once an operation has really waited too long | `CrowdTest.callersWhoseLineIsShortEnoughForTheirTimeAreAllServed` |
| A burst beyond a new client's 64 writes was refused in a stall of 0.6 s | They gave up halfway to their deadline | With no queue they wait for three quarters of their time | `CrowdTest.aNewClientsBurstOutlastsAStallOfTwoReplicas` |
| `GETSET`s were refused on cold nodes, and in a stall of 0.5 s | Their line gave up after 0.4 s with none served | It does so only once those ahead fail | `LimitsTest.writesThatReturnValuesOutlastAStall` |
| After one `GETDEL` had failed in an earlier outage, a stall of 0.8 s got 80 of 100 refused | The last command to end counted as one ahead that failed, however long ago | Only a failure during the wait counts | `AdmissionTest.aFailureBeforeItsWaitRefusesNoWriteThatReturnsAValue` |
| Three cold nodes that shared a core with a busy process refused half of 6,000 pipelined `SET`s | The port started 512 commands a connection, each with 1.5 s, where the nodes saved 350 a second | A connection starts 16 writes, and then as many as end promptly (`WriteWindow`). The rest wait unstarted | `WritePaceTest` |
| After a spike, callers whose line fitted their time were refused for as long as the nodes stayed busy | One wait that was too long began refusals at once, which ended only after 3 s with room to spare | They end 0.4 s after the last refusal | `CrowdTest.soAreThoseWhoComeAfterASpike` |
| With two replicas gone, writes were refused as overloaded | Those in line never looked at their links | They name the replicas that are not connected | `CrowdTest.writesThatWaitForLostReplicasDoNotBlameOverload` |

**Cost.** In the first four seconds of twice the load, scripted replicas save a fifth fewer writes, since the first refusals come later. Without a quorum, a write that returns a value
can hear its error after 1.5 s and not 0.4, or after up to 1.9 s if it had only just begun to wait.

A new connection needs five rounds of writes to reach 512 at a time, and without a quorum all but its first 16 errors come a timeout later. A gateway whose writes take over 0.55 s for distance alone keeps 16 or 8 at a time for each connection.
Of 18,000 `SET`s on the cold nodes, on two connections and on eight, 78 were refused, against 9,592.

**Still open.** A stall of two replicas for 400 ms at half load refused 136 writes from 12 clients, which is [since cured](../stall-backlog.md), and 723 from 256. A pause and a kill of one node once got 5,000 `SET`s refused, which four runs did not repeat.

One test is expected to fail. In `CrowdTest.aNewClientsDeepPipelineIsServedIfItFitsItsTime`, a client with a timeout of a second refuses some of 1,200 writes,
though with a longer timeout all are saved within that second: a write gives up its place in line well before its deadline. Neither has the Redis port or cold nodes in it.

A slow client with a hot key [once failed 20,380 requests](../fleet-crowd.md). That has [its own page](stalled-client-refuses-its-puts.md).

**Failed attempts.** Each was undone.

- Waiting for three quarters of the time in a standing queue too. Writes began too late, and were refused after two steps or ended uncertain.
- No refusal at once while fewer than 64 or 512 wait. With 256 clients, 64 nearly halved the writes saved.
- Judging the log's window by only what stores wait beyond reads. A starved join refused 146 `SET`s and not 638, but left 45 increments uncertain and not 19.
- Expecting no growth of the queue while the client's own load does not grow, and waiting in line for as long as the steps would still fit. The stall and the deep pipeline refused about as many, since each step wants twice its predicted time.
