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

## Guesses that look just like the client

A guesser who has the user's name, keeps connections open, and uses the client's address or ever new ones, differs from the client only in the password. So the order has to look at that.

**Fix, for the random passwords that `user` and `up --secure` make.** Their 128 bits need no slow hash. The last four bytes of the salt are now a fast hash of the password and the rest of the salt, and an attempt that matches
goes first. The slow hash still decides, and the file's format is the same. Such a password ends in a checksum (`RandomPasswords`), so it is known wherever it is given, as in a gateway's password file,
and the hex digest of a word is not taken for one.

**Test.** `SecurityTest.aRandomPasswordGoesAheadOfGuessesThatLookJustLikeIt`. On real processes, under 20 guesses a second with the users' names and the client's address, 24 of 24 sign-ins passed after a rolling restart.
With chosen passwords none of 12 did.

**Cost.** Random passwords have 40 characters instead of 32. A thief of the users file needs 2^128 fast hashes for one, instead of as many slow ones. Those that 0.2.0 made have no hint until they are changed.

## Ever new addresses of one network

One host can have a whole IPv6 /64, and each of its guesses then tied with the client. **Fix.** Ties now go to the network with the fewest attempts: by /16 and then /24, or by /48 and then /64.
Ranking by network first was dropped on paper, since one guesser inside a site would then hold back all of its users. **Test.** `aChosenPasswordGoesAheadOfGuessesForItsUserFromEverNewAddresses`.

## Still open, for chosen passwords

That leaves a guesser at the client's own address, at many addresses of its narrowest network, or in a new network for each guess. Many addresses anywhere also beat a client whose address has a second password waiting or wrong.

Suppose that a right password were answered within a time T among N guesses that differ in nothing else. Then a guesser could send N guesses, wait for T, and strike out all that were not welcomed.
So any cure lets passwords be tried as fast as they can be sent, which is what the slow hash is there to prevent. Fair turns only make the wait N fifths of a second: 80 minutes at the limit of connections, where clients wait for seconds.
`aChosenPasswordGoesAheadOfGuessesThatLookJustLikeIt` and `aChosenPasswordGoesAheadOfGuessesForItsUserFromEverNewNetworks` are expected to fail.

| What else could tell them apart | Verdict |
|---|---|
| Addresses that have signed in before | Must outlive a restart, and doesn't help against the same address |
| Turns by connection | A connection has one attempt at a time already, and new ones are free |
| That a client sends the same pair again | So can a guesser |
| A puzzle, or a token from an earlier sign-in | Redis clients can't answer with either |

## Why the delay still shows which names exist

To hide that, a wrong password for a real name must wait like one for a made-up name. Until it is hashed, a chosen password that is right looks like a wrong one. So it too would wait like a made-up name,
and a guesser at the client's address could keep it out without knowing any name. Today it must first find one. Neither order cures both, and this one keeps clients signed in against blind floods.
`theOrderOfVerdictsDoesNotShowWhichNamesExist` is expected to fail.
