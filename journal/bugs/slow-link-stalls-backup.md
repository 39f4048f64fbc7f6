# `backup`, `restore` and `import` never ended on a slow link

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** A backup of 128 values of 1 MiB over 20 Mbit/s had written 2 MiB after nine minutes, and moved 1,286 MiB.

**Cause.** A fixed number of requests was in flight, each with a timeout of 10 s. When the link could not carry them in that time, every answer came late, and every repeat queued behind those.

**Fix.** Every attempt passes through `Window`, which bounds the bytes in flight. It grows while answers take under a second, and a slow one cuts it to what the link carried in a second. The timeout follows
the slowest recent answer, up to two minutes, so that one value alone gets through. A read's size is guessed from those before it. The same backup takes 112 s. It moves each value about twice, since slow reads are hedged.

**Failed attempt.** Cutting the window in proportion to its own size left it too large when it had not been full, and most repeats timed out too.

**Test.** `WindowTest`.

**Cost.** Large values start with 1 MiB in flight, which doubles with each round trip. Small ones are not held back. Below about 1 Mbit/s the largest values still can't be restored.

## One large value never got through

**Found by** an independent tester (a model) of backups. Restoring one value of 4 MiB over 1 Mbit/s had not ended after 265 s.

**Cause.** Its three copies need 100 s. The coordinator took a store for lost after about 9 s, and sent the value again. The first attempts also timed out after 10, 30 and 90 s, and their copies stayed in the links' queues, ahead of the next.

**Fix.** A large store is not judged late while its link is still sending, just as a read is not while its link is receiving. A stream that is sending stays open. An attempt's timeout is at least 64 µs for each byte. The same restore takes 96 s.

**Test.** `SlowLinkTest.aValueThatIsSlowToLeaveIsSentToEachVoterOnce` and `WindowTest.threeCopiesOfTheLargestValuesCrossOneMegabitOnce`.

**Cost.** An attempt with the largest value may last 268 s before the command says why it waits.
