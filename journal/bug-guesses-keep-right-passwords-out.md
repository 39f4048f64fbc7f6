# Wrong passwords kept right ones out

**Found by** the project's own reading, and shown on real processes by an independent tester (a model) of sign-in.

**How it showed.** A client with no account sent each node 40 new passwords a second. After a rolling restart, 1 of 66 right sign-ins passed, and the admin's `status` said that no node answered.

**Cause.** One thread works out the slow hashes, five a second, and one queue of 256 served everybody in order of arrival. A restart forgets the pairs that have passed. A native client was closed without a reason.

**Fix.** `HashQueue` ranks attempts: by whether the client has hung up, by how many attempts of its address wait or were wrong, and by how many of those were for its user. The best is hashed
next, and the worst gives way when the queue is full. Made-up names share one count. Native clients are told why, and the process logs the address.

An independent tester (a model) of this fix then sent each guess from another address, so that all ranked like the right one. Now made-up names go last, and ties go to the user with the fewest attempts from anywhere.

**Not done.** Dropping the attempts of clients that have hung up would fail a client that sends its commands and half-closes. Saving the pairs that have passed would put a fast hash on disk.

**Test.** `SecurityTest.aRightPasswordGoesAheadOfAFloodOfGuesses`.

**Cost.** During a flood, the delay tells a name that exists from one that doesn't.

## Still open

A guesser who has the user's name, keeps connections open, and uses the client's address or ever new ones, differs from the client only in the password. Any order that doesn't look at that treats both alike.
`aRightPasswordGoesAheadOfGuessesThatLookJustLikeIt` and `aRightPasswordGoesAheadOfGuessesForItsUserFromEverNewAddresses` are expected to fail.

| What could tell them apart | Verdict |
|---|---|
| A few bits of a fast hash in the users file | Lets the thief of that file skip the slow hash for nearly every guess |
| The same, only for the random passwords that `user` draws | Safe, but it needs a new format of the file, and helps no password that exists or is chosen |
| Addresses that have signed in before | Must outlive a restart, and doesn't help against the same address |
| That a client sends the same pair again | So can a guesser |
| A puzzle, or a token from an earlier sign-in | Redis clients can't answer with either |
