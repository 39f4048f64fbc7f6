# The recipe for money charged twice at a restart

**Found by** an independent tester (a model), who followed the manual with stock clients.

**How it showed.** With ioredis at its defaults, orderly restarts of its node charged 5 of 9,181 rides twice. Lettuce did the same at a kill.

**Cause.** The recipe used `WATCH`. Those clients reconnect silently, and send the transaction on a connection that has no watch. An orderly stop made that likely, since it took the gap after `WATCH` for a pause.

**Fix.** The recipes that depend on what a key holds are now single scripts, which are safe to send again. A stop keeps a connection open while its client's last `WATCH` stands, for over 5 s, and from the first second on refuses its `EXEC`.
A repeated `WATCH` now reads the key too, so that a stop refuses it, and a client that starts again lets go.

**What no server can do.** After a kill, such a transaction looks like any that never had a watch. Redis has the same gap, and the manual now says which clients suit `WATCH`.

**Tests.** `LeavingTest.aWatchIsAnsweredToItsExec` and `aForgottenWatchDoesNotKeepItsConnection`. `RecipesTest` takes the scripts from the manual, and runs the recipes on one key through a stop and a kill.

**Cost.** A connection that leaves a watch open delays a stop by up to 7 s. The recipe needs the script worker.
