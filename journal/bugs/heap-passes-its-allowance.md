# A flood takes a node past its stated memory (narrowed)

**Found by** an independent tester (a model), whose one-shard node with a cache of 64 MiB peaked at 1.1 to 1.3 GiB. The manual allowed it 900 MiB and its index.

| Cause | Fix | Test |
|---|---|---|
| The stated heap is only ZGC's *soft* limit, and the hard one is 4 GiB. When a flood makes garbage faster than a starved collector frees it, the heap grows rather than stall | **Open** | `HeapLimitIT`, expected to fail, checks the JVM's flags, since the growth depends on timing |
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

**What is left.** Answers that all differ can't be packed away. Once they fill a loop's 96 MiB, clients that have piled them up are closed, though they read promptly, as in the last two rows. `PiledAnswersTest` is expected to fail.
Two cures were dropped on paper. If such answers wait for room, their input piles up instead, and refusing it yields the same answers. And they can't all be refused, since some commands, such as `HELLO`, have taken effect once their answer is known.

## The input of a crowd that has left

After the 8,000 clients had closed, the node answered no `PING` for 16 to 33 s. Stack samples showed its loop parsing the 500 MiB that they had left in the kernel, only to refuse it, at about 17 MiB/s.

**Fix.** A connection that has been reset is closed instead of being refused (`ResetClientTest`). The node then answered after 12 s, in one run. Each refusal of input costs a system call more.

The rest was clients that had only sent a FIN. Their input was parsed until a reply drew the reset, and replies leave only after a pass over all sockets.

**Second fix.** Once a turn has refused 4 MiB, a client that is already taken for gone (`Presence`) is closed instead of being refused. The node then answered after 1 s, in one run.
`ResetClientTest.aTurnParsesLittleOfWhatACrowdLeftBehind` shows it.

**Cost.** In such a turn, a client that has ended its output, and has not shown in time that it still reads, loses the replies that it is owed. None of its unparsed commands is applied.

**Still open.** A crowd that stays is refused in full in each pass, which can take seconds while its load lasts. `aCrowdThatHasNotBeenResetIsRefusedALittleInEachTurn` is expected to fail.
Putting refusals off to later turns was dropped on paper: the input has been read by then, and has no room. The reading itself must be bounded, which has not been tried: `Presence` dates a command by when it was read, so reading late could let an abandoned write pass for a new one.
