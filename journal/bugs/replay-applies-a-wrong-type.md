# In a transaction with long replies, a command that answered `WRONGTYPE` destroyed the key

**Found by** an independent tester (a model) of [the fix that brought it](sharers-fail-for-each-other.md). No release has it.

**How it showed.** A transaction wrote to a hash, read 5 MB from it, and ended with `GETDEL`. That answered `WRONGTYPE`, and the hash was gone. `GETSET`, `SET ... GET` and `GETEX` did likewise.

**Cause.** To shorten the answers, `Replay` sent those commands without asking for the old value. But that wish is also what makes them demand a string. So the round ran a plain `DEL`, while the reply was worked out from `GETDEL`.

**Fix.** A replay leaves out only commands that can't write. Every other is sent as it is, and gets the round's own answer.

**What lost.** Shortening a write where the key is known to hold a string. Another client can change the type between the two requests.

**Test.** `ReplayTest` runs 20,000 random transactions, with every verb and on every type, both ways. The values left and the answers must be the same.

**Cost.** If a transaction's writes return over 4 MiB, with the value that it finds, it gets an error and applies nothing, as in 0.4.0. That takes five `GETEX`s of a large value that changes between them.
`HotKeyPipelineTest.soDoesOneThatRenewsEachValueAsItReadsIt` is expected to fail.
