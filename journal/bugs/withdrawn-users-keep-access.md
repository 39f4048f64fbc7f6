# Retired passwords and removed users kept their access

**Found by** an independent tester (a model) of sign-in. The first and the third were known from reading.

| How it showed | Cause | Fix |
|---|---|---|
| Connections went on writing after `--retire-old` | A sign-in stood for a user and rights, whatever the password | It stands for the pair that passed |
| `user NAME none` on the last user said "Removed", and nothing changed | It wrote a blank file, which processes take for a failed copy | It writes `nobody may sign in` |
| Closing 2,000 withdrawn native connections took 15 s | Each sweep closed a twelfth of what was left | It closes a twelfth of the most that were due |
| `user` turned a file of `root:steadytail`, 640, into one that the node can't read | It was replaced by a private draft | The draft takes the owner, group and mode, and is synced |

Tying a sign-in to the hash that it matched is not enough: a gateway without `--users` salts its passwords anew at each reload, and so may a tool that writes the users file. So a pair whose hash has gone is
checked against the new ones before its connections end. A Redis connection that loses its sign-in is closed after `NOAUTH`, so that a pool replaces it.

**Tests.** `SecurityTest`: `aSignInEndsOnceItsPasswordIsRetiredAndNoOtherDoes`, `removingTheLastUserShutsItOutButABlankFileIsAFailedCopy` and `aUsersFileKeepsItsModeAndTheLinkToIt`. `StandingsTest`.

**Cost.** Redis clients must sign in with the new password before the old one is retired, or one command on each connection fails. Passwords that have passed stay in the process's memory.
