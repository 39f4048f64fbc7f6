# Prompt Redis clients were closed for memory that others held

**Found by** independent testers (models) of the Redis clients and of the limits. The last three rows came from reading.

**How it showed.** Clients that read each reply at once were closed as having "stalled longest", some after their `GETDEL` had deleted its value.

| Cause | Fix | Test |
|---|---|---|
| A read-only transaction asked for room for its value once, and showed it up to eight times | It asks for every copy | `LimitsTest.transactionsThatShowALargeValueOftenWaitForRoom` |
| Replies made on the spot, such as `COMMAND`'s, asked for no room | Those over 4 KiB wait in line, or are refused | `LimitsTest.aClientThatWaitsForReplicasIsNotClosedForThoseThatDoNotRead` |
| At the hard limit, a connection that waited for replicas counted as stalled | Only one that waits for its client does, and only since then | The same |
| `GETDEL`, `GETSET` and `GETEX` counted their values after the fact, up to 32 MiB a connection | Each keeps 1 MiB, the most that it can return, before it starts | `LimitsTest.valuesThatAreTakenHaveRoomBeforeTheyAreDeleted` |
| One that changes nothing, such as `SET NX GET`, can return 4 MiB | It then asks for the rest, or runs again as a read does | `LimitsTest.aConditionalWriteThatShowsAValueTooLargeToChangeWaitsForRoom` |
| Netty's TLS handler reports a write only once all of it has left, so a slow reader of a large reply seemed stalled | Replies are written in parts of 64 KiB | `StallWatchTest` |

**Dropped on paper.** Guessing a taken value's size from recent ones, as reads do. A read that guessed wrong runs again, but a deleted value can't be read twice.

**A regression, found by another tester.** At first these reservations waited in the line for memory, and 24 of them filled it. So 200 clients that repeated `GETEX` on tiny values
held up any read of over 64 keys, and with no quorum the last heard its error after 7.5 s. They now have their own line, and 20 of the 24 MiB. One who waits there is refused
once none has been served for 0.4 s [and those ahead fail](refused-though-there-was-time.md). `LimitsTest.writesThatReturnValuesAndFindNoQuorumHoldUpNeitherReadsNorTheirOwnErrors` shows both.
Reading the size first was dropped on paper, since the value may grow in between. A full cure needs the proposer to skip a command whose value is larger than the room kept for it.

**Cost.** Conditional writes that return a value run 8 at a time on a connection, where 32 did, and 20 at a time on a loop, where 128 did. More of them wait in line.
With no quorum, a pipeline of them hears its errors eight at a time, 1.5 s apart.

## A test that failed on a starved machine

`theLineMovesWhateverIsSentAndWhoeverVanishes` allowed no refusal, but a wait for memory is refused after 0.4 s for each 64 KiB, as the manual says. With a fifth of a core it failed five times of five.
Waiting for as long as the line moves would make every refusal late in a real overload. So the test now runs with no limit on the wait: a line that stops hangs it, where a refusal might have freed it.
