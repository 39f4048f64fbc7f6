# A flood takes a node past its stated memory

**Found by** an independent tester (a model), whose one-shard node with a cache of 64 MiB peaked at 1.1 to 1.3 GiB. The manual allowed it 900 MiB and its index.

| Cause | Fix | Test |
|---|---|---|
| The stated heap is only ZGC's *soft* limit, and the hard one is 4 GiB. When a flood makes garbage faster than a starved collector frees it, the heap grows rather than stall | It ended with the move to G1: see [below](#the-heap-under-g1) | `HeapLimitIT` |
| Refusing input turned 95 bytes of a transaction into three calls of 170, which merged only with equal neighbours | Short replies in a row are packed, such a transaction's into 6 bytes (`PackedReplies`). They are unpacked only as the socket takes them | `OverloadTest.clientsWhoseTransactionsAreRefusedStayOpenAndHearEveryReply`, `PackedRepliesTest` |
| They were charged in the connection's next turn, so one pass over the sockets could do that for every connection | They are charged at once | None of its own |
| A call was charged 128 bytes, and a conditional one no more, though it takes about 800 | Calls are charged what a heap histogram showed | None of its own |
| The compiled pattern of a `KEYS` or `SCAN` took up to 90 KiB and was charged 320 bytes, so 8,700 of them passed 836 MiB. An independent tester (a model) found this and the next | A call keeps and is charged the pattern's text, and compiles it for each page (`KeyFilter`). With 4,000 such `KEYS`, a real node's live heap fell from 405 to 58 MiB | `ChargedMemoryTest` |
| A transaction of reads was charged as one read, and each read in any transaction kept a copy of the key | Each step is charged, and keeps no key | `ChargedMemoryTest` |

**Two failed attempts.** The first (24aac2f) set a limit of 580 MiB before the rest was known. An independent tester (a model) then ended a node with `OutOfMemoryError`, by 1,000 connections that each pipelined 2,000 small transactions.
The second (4ba5b96) set 836 MiB once those were counted, and [a crowd's scans](scans-start-all-at-once.md) then ended a node, as did [idle connections](idle-connections-keep-tables.md). Those causes are fixed too, but a hard limit turns every byte that nobody has counted into a crash,
which is worse than the bug. So it was undone. An operator who must stay within a container's memory can set `-Xmx`.

These are of one node of three, with one shard and the limit of 836 MiB, on four cores that also ran the load. Each ran once, for 15 to 20 s.

| Load | Connections closed | Heap after a major collection, MiB | Peak resident, MiB |
|---|---|---|---|
| That flood, before | 693 | 844 | 1,317 |
| That flood, now | 0 | 254 | 779 |
| 3,000 connections with 1,000 transactions each | 0 | 218 | 820 |
| 8,000 such | 0 | 316 | 796 |
| 1,000 with 5,000 pairs of `GET` and `ECHO` | 57 | 160 | 760 |
| 1,000 with 2,000 `INFO`s behind writes | 147 | 272 | 737 |

**Cost.** Fewer queued commands fit a loop's 24 MiB. A transaction's 2 MiB now count only its commands' bytes, which admits a little more. A walk compiles its pattern once for each page.

## The heap under G1

G1 stops the loops to collect, so garbage can't outrun it, and the launcher has it grow the heap only for what is live. The bug stayed listed because its test only compared the JVM's flags.
Six floods of ten seconds each were run in turn on one node, before the fixes below, on three cores that were also the load's. They included 3,000 and 8,000 connections with 1,000 transactions each.
The heap went from 480 to 484 MiB, and resident memory peaked at 780. `HeapLimitIT` now floods a node whose heap is free to grow, and reads its sizes. The hard limit stays high, for the reason above.

## Answers that pile up

Answers that all differ can't be packed away. Once they filled a loop's 96 MiB, clients that had piled them up were closed, though they read promptly, as in the last two rows.
Two cures were dropped on paper. If such answers wait for room, their input piles up instead, and refusing it yields the same answers. And they can't all be refused, since some commands, such as `HELLO`, have taken effect once their answer is known.

**Fix.** The two together work, for the commands that only tell something: `ECHO`, `INFO`, `TIME` and `PING` with a text. Once a loop holds 48 MiB, a connection with 4 KiB of piled answers waits for room for more, and is then refused (`PiledAnswersTest`).
On real nodes those two floods closed 739 and 685 of 1,000 connections, some for the standstills below, and now close none.
Refusing such answers whenever 4 KiB had piled up was tried first. It refused short echoes for which there was plenty of room.

**Cost.** Those commands can get `REFUSED`. `CLUSTER`, `CONFIG`, `COMMAND` and a `HELLO` that changes nothing came under the same rule later (`otherAnswersJoinThePileOnlyIfTheyTellOfAChange`).
A `HELLO` that changes the protocol or the name has taken effect, so its answer stays, and counts towards the limit at which clients are closed.

## The input of a crowd that has left

After the 8,000 clients had closed, the node answered no `PING` for 16 to 33 s. Stack samples showed its loop parsing the 500 MiB that they had left in the kernel, only to refuse it, at about 17 MiB/s.

**Fix.** A connection that has been reset is closed instead of being refused (`ResetClientTest`). The node then answered after 12 s, in one run. Each refusal of input costs a system call more.

The rest was clients that had only sent a FIN. Their input was parsed until a reply drew the reset, and replies leave only after a pass over all sockets.

**Second fix.** Once a turn has refused 4 MiB, a client that is already taken for gone (`Presence`) is closed instead of being refused. The node then answered after 1 s, in one run.
`ResetClientTest.aTurnParsesLittleOfWhatACrowdLeftBehind` shows it.

**Cost.** In such a turn, a client that has ended its output, and has not shown in time that it still reads, loses the replies that it is owed. None of its unparsed commands is applied.

## The input of a crowd that stays

A crowd that stayed was refused in full in each pass, which took seconds. Putting refusals off was not enough, since the input had been read by then, and had no room.

**Fix.** Once a turn has refused 1 MiB, every socket is read 4 KiB at a time (`ReadSizes`). A connection with over 1 KiB to parse then waits in line, and neither reads nor refuses until it is called (`InputPace`).
Reading late must not let an old write pass for a new one. So a long wait to refuse counts as a standstill for that connection, as the long turn did for all.
`ResetClientTest.aCrowdThatHasNotBeenResetIsRefusedALittleInEachTurn` shows it.

Each of these ran once, for ten seconds, on three real nodes that shared three busy cores with the load. The times are those of a bystander's slowest `PING`.

| Load | Before | After |
|---|---|---|
| 1,000 connections with 5,000 pairs of `GET` and `ECHO` | 1.5 s | 0.4 s |
| 1,000 with 2,000 `INFO`s behind writes | 2.8 s | 0.4 s |
| 3,000 with 1,000 transactions | 4.7 s, and 2,919 connections ended | 1.5 s, and 523 |
| 8,000 such | 6.7 s | 2.3 s |

**Cost.** In such a flood, a pipeline of over 1 KiB can wait seconds to hear that it is refused. If it has waited over 2 s with more than 16 KiB, its connection is ended after its replies.
