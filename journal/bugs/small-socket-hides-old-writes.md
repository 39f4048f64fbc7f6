# Behind a small socket, old writes could pass for new

**Found by** the project's own reading, for the page on time.

**How it showed.** After a standstill of over 2 s, a connection with a tiny receive buffer had its waiting writes refused. What its client's kernel had held back was then applied.

**Cause.** `WriteGuard` took any socket to hold 16 KiB, so less input than that seemed to prove that nothing was held back.

**Fix.** It asks the kernel for each socket's buffer, and trusts an eighth of that, up to the same 16 KiB.

**Test.** `ClosedClientTest.littleOldInputIsMuchForASmallSocket`.

**Cost.** One system call for each connection. Nothing else changes at Linux's default of 128 KiB.

**A reset is no exception.** The same page said that there is no bound after one. There is none that counts from the reset, on purpose: a close draws a reset, and cutting its batch short [lost writes](../closed-connections.md).
The promised bound counts from the server's last progress, and the guard lives until the last write has ended. `writesThatOutliveAResetAreCancelledByALaterStandstill` shows that, and passed without any change.
