# A mirror that started during a switch had no deletes kept

**Found by** the standby's fault tests, and listed as a known issue of 0.4.0.

**How it showed.** The new primary purged deletes that the mirror had yet to read, and had no `feed_lag_seconds` for it.

**Cause.** A mirror drops its hold when it sees that its source follows its standby, as the old mirror does after a switch. For a moment each cluster follows the other, so the new mirror could see that too. It never took the hold again.

**Fix.** It drops the hold only for as long as it sees that.

**Test.** `RoleChangeScenariosTest.aMirrorThatStartsDuringASwitchHasDeletesKept`.

**Cost.** None.
