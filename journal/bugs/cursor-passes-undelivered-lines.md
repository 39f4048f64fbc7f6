# The cursor of `changes` passed lines that nobody had got

**Found by** the feed's author (a model), who gave it as a limit.

**Cause.** The cursor was saved once the kernel had the lines. A pipe's reader could exit without them, and a power cut could take them from a file.

**Fix.** Before each save, the command syncs an output file, or waits until a pipe is empty. It fails if the reader has gone (`StandardOutput`).

**Test.** `FeedIT.aCursorPassesNoLineThatWasLeftInAPipe`. The sync has none.

**Cost.** A sync each second. A program that starts `changes --once --cursor` must read its pipe before it waits for the exit, as it already had to for over 64 KiB.

**Sockets.** A tester (a model) suspected the same of a socket pair, which Node.js and systemd give in place of a pipe, and `norOneThatWasLeftInASocket` showed it.
The command now waits for a socket's queue too. A reader that closes a local socket also empties that queue, but first leaves an error on the writer's end, so the command looks for one afterwards.

**What remains.** A reader may die with lines that it has taken. A pipe has no way to say so, and nor has a socket or a terminal. Over TCP, lines count as taken once the reader's host has them.
