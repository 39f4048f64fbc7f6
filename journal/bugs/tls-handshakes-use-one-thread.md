# A node takes under 200 TLS connections a second (open)

**Found by** an independent tester (a model).

**How it shows.** Clients connected, signed in, read one key and closed. The thread `listener` spent about 6 ms on each visit, where Valkey spent 1 ms in all. The cores were busy, so the ratio is surer than the times. By arithmetic, 21,000 clients need two minutes to return after a restart.

**Cause,** by reading. `Listener` runs every handshake on its one loop, with the JDK's own cryptography.

No fix has been tried.

**Test.** None. Only a real clock shows it.
