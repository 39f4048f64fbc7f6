# Callbacks that block

**Problem.** Futures complete on the client's loop. One callback that blocked stopped the loop and its timers, so other callers hung past their timeouts.

| Option | Against |
|---|---|
| Complete every future on an executor | A thread's wake-up for each batch, which is what borrowing the loop was built to save |
| A watchdog fails overdue calls | They all fail. Worse, a put that has "ended" may still be sent when the loop resumes, from an array that its caller has reused |
| Another thread turns the loop meanwhile (chosen) | It needs a safe point, and a thread that looks |

Only the last was built. Outcomes of calls that don't block are queued, and run after a turn's tasks and before its flush, so the calls that they make still leave in that turn.
Around each callback the loop's thread gives up the loop's state and takes it back, with one release store and one compare-and-set. Netty lets a loop say which thread is its own,
so a stand-in that sees one batch last a whole look takes the state and runs Netty's turns itself. It times batches, not callbacks, or a thousand sleeps of 1 ms would go unnoticed.

A look wakes a thread, so its period is a fifth of the shortest timeout seen, from 2 to 50 ms, and it stops after 20 idle looks. Until a second after a takeover, callbacks get a virtual thread each,
so that an application which always blocks delays the others about once a second. A cached pool of platform threads would escape Java 21's pinning, but has no bound.

A blocking call's path gains one comparison. An asynchronous one gains two small objects and the compare-and-set. That cost has not been measured.
