# Wrong passwords kept right ones out

**Found by** the project's own reading, and shown on real processes by an independent tester (a model) of sign-in.

**How it showed.** A client with no account sent each node 40 new passwords a second. After a rolling restart, 1 of 66 right sign-ins passed, and the admin's `status` said that no node answered.

**Cause.** One thread works out the slow hashes, five a second, and one queue of 256 served everybody in order of arrival. A restart forgets the pairs that have passed. A native client was closed without a reason.

**Fix.** `HashQueue` ranks attempts: by whether the client has hung up, by how many attempts of its address wait or were wrong, and by how many of those were for its user. The best is hashed
next, and the worst gives way when the queue is full. Made-up names share one count. Native clients are told why, and the process logs the address.

**Not done.** Dropping the attempts of clients that have hung up would fail a client that sends its commands and half-closes. Saving the pairs that have passed would put a fast hash on disk.

**Test.** `SecurityTest.aRightPasswordGoesAheadOfAFloodOfGuesses`.

**Cost.** During a flood, the delay tells a name that exists from one that doesn't. A guesser with the client's address and user name, who keeps connections open, can't be told from it.
That stays open: `aRightPasswordGoesAheadOfGuessesThatLookJustLikeIt` is expected to fail.
