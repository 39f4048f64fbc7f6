# `backup`, `restore` and `import` never ended on a slow link

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** A backup of 128 values of 1 MiB over 20 Mbit/s had written 2 MiB after nine minutes, and moved 1,286 MiB.

**Cause.** A fixed number of requests was in flight, each with a timeout of 10 s. When the link could not carry them in that time, every answer came late, and every repeat queued behind those.

**Fix.** Every attempt passes through `Window`, which bounds the bytes in flight. It grows while answers take under a second, and a slow one cuts it to what the link carried in a second. The timeout follows
the slowest recent answer, up to two minutes, so that one value alone gets through. A read's size is guessed from those before it. The same backup takes 112 s. It moves each value about twice, since slow reads are hedged.

**Failed attempt.** Cutting the window in proportion to its own size left it too large when it had not been full, and most repeats timed out too.

**Test.** `WindowTest`.

**Cost.** Large values start with 1 MiB in flight, which doubles with each round trip. Small ones are not held back. Below about 1 Mbit/s the largest values still can't be restored.
