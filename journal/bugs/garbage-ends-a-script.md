# A script that kept 12 MiB was stopped for memory

**Found by** an independent tester (a model) of [the fix that brought it](runaway-script-passes-the-container.md). No release has it.

**How it showed.** A script kept 12 copies of a value of 1 MiB, and dropped 150 more. It got an error, and its Lua process ended.

**Cause.** The kernel's limit of 96 MiB counts garbage. Lua 5.1's collector takes one small step for each allocation, however large, so it fell behind. Nor does it collect when an allocation fails.

**Fix.** The collector runs a whole cycle whenever Lua's memory has grown by 30%. With 64 MiB kept, that is at 83.

**What lost.** A finalizer could allow more growth while memory is small. But it would run inside calls from Java, where an error would unwind through Java's frames.

**Test.** `ScriptsTest.garbageIsNotCounted`.

**Cost.** The collector does about twice the work while a script's memory grows. In three runs on a busy machine, keeping 100,000 strings took 139 to 210 ms, against 81 to 147 in 0.4.0. Keeping or dropping small tables took as long as before.
Building one string of 30 MiB still mostly fails, since it takes 90 MiB at once. One of 24 MiB works.
