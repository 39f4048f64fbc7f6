# A connection that pipelined scripts stopped answering for good

**Found by** an independent tester (a model) of the Redis port. Three more faults of the same lines came from the seeded test that was written for it, or from reading.

**How it showed.** With no fault, 12 of 300 connections to an overloaded gateway were still owed replies a minute after all load had ended. All had sent `EVAL_RO` of values over 16 KiB.

**Cause.** A dump of a hung connection showed its first command waiting for memory, and its ticket in no line and with no timer. A connection that has been served 2 MiB goes to the back
of its line, by leaving it and asking again in the same turn. But a later script whose read ended *between* turns also counted as served. The ticket left the line, and no turn followed.
The tester's guess, a cycle of waits, was wrong.

**The others.**

- A connection whose own turn freed the room that it waited for was not woken, since a wake within a turn is dropped. It and all behind it stood for 0.4 s, and some were then refused.
- A script needs room for its value and for a long reply. The heads of those two lines could send each other to the back until their waits ran out.
- After a standstill, writes are held until some output has been acknowledged. If no output could be sent any more and the kernel showed no reset, they and their memory were held for ever. Linux shows a reset, so this was seen only in the simulation.

**Fix.** A ticket leaves a line only in its own turn, and remembers a call that comes during one. Waiting for a long reply counts as having had a turn for the value. A client that can't be answered counts as closed.

**Tests.** `RandomPipelinesTest` plays crowds of random pipelines against limits that are 8 to 256 times smaller, in simulated time. Its second half lets no wait run out, which is what showed the dropped wake.
Also two cases in `AdmissionTest`, and `EndedInputTest.writesThatAStandstillHasHeldEndOnceNoReplyCanBeSent`.

**Cost.** None measured. A connection's wait of 0.4 s no longer starts over when its earlier commands begin, and it keeps its place in line.
