# One caller's short timeout made other callers' writes uncertain

**Found by** an independent tester (a model) of the Java client.

**How it showed.** Threads with timeouts of 30 s and of 20 to 50 ms incremented one key, while nodes were paused in turn. 205 patient calls ended early, as uncertain, with "its client had closed the connection".

**Cause.** A caller that has left may have written the key again, so no further round may be confirmed for it (C3). If a request had been confirmed once and another round asked, `HandOver` could neither confirm it nor
send the others' commands as a new request, since the first round might yet win. It failed them all.

**Fix.** It sends the others' commands under the same number and mark. A number is applied once (C6), so either the whole request or the rest takes effect, and the count of answers in the receipt says which.
No message changes, and 0.4.0's replicas serve it.

**Option that lost.** Sharing only among similar deadlines would not cover a Redis client that closes its connection.

**Tests.** In `ConfirmationScenariosTest`, `aLaterRoundAppliesOnlyTheCallersWhoStillWait` and `aRoundThatWinsAfterACallerLeftAppliesTheOthersOnce`, with the breaks in `sim/teeth/sharing.txt`. `SharingTest` mixes deadlines too.
The seeds already had such bursts, but their checker accepts "uncertain" at any time.

**Cost.** One more prepare, each time that a round finds a caller gone.
