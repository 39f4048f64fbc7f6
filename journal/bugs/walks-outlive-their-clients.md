# `KEYS` of clients that had closed kept others out

**Found by** an independent tester (a model) of the fixes for floods.

**How it showed.** 4,500 clients each sent `KEYS`, timed out and closed. A minute later, 196 of 200 pipelined `GET`s were still refused.

**Cause.** A client that has only sent its FIN may still read, and a walk sent nothing that would draw a reset. So each walk went on, a few steps at a time, and held its share of the loop's work until it ended.

**Fix.** Once the input has ended and a `KEYS` or `DBSIZE` has run for 0.2 s, the first byte of its reply goes ahead (`WalkWatch`). A client that has closed resets the connection, which ends the walk.
Taking that byte does not vouch for a write behind the walk, which may start minutes later. The deletes of a `FLUSHDB` were already refused for a closed client.

Refusing every walk whose client seems gone, as writes are, would also have refused `nc -N`, whose FIN may come at any time.

On three real nodes with 20,000 keys, a second after 4,500 such clients had closed, 199 of 200 pipelined `GET`s were refused before the fix, and none with it. Closes under TLS 1.2 and 1.3 ended their walks too.

**Tests.** In `KeyspaceTest`, `aWalkEndsOnceItsClientHasClosed` fails without the fix. The four after it cover a prompt close, a half-close, a failure after the first byte, and a later write.

**Cost.** If the walk of a client that has ended its output fails after 0.2 s, the error has no line end and the connection closes, so the commands behind it are not run.

**Limits.** There is only one byte to send. A walk runs to its end if its client ends its output, reads that byte and closes only then, or if a proxy takes the byte and hides the reset.
`KeyspaceTest.aWalkWhoseClientTakesTheFirstByteAndThenCloses` shows the former, and is expected to fail.

## Since then (open)

The early byte [gave wrong answers](../closed-connections.md#a-walk-for-a-client-that-has-gone), and is gone. Such walks now share one page at a time and end at the reset, about a minute later.
A close and a half-close send the same FIN, and only data tells them apart. RESP2 has no byte that every client passes over. So ending the walk sooner would either refuse `nc -N` or risk that wrong answer.
`KeyspaceTest.aWalkEndsAtAClose` is expected to fail.
