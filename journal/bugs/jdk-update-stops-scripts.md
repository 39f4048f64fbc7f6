# After an update of the JDK, a node can't start Lua's process again (open)

**Found by** an independent tester (a model).

**How it shows.** The JDK's `jspawnhelper` was replaced by one of another version, as an update does, under three running nodes. A script then passed its limit of CPU time on each. From then on they refused every script, with "the script waited too long for its turn". `status` named the state, but `status --check` and `/ready` passed.

**Cause,** by reading. `Worker` uses `ProcessBuilder`, which runs `jspawnhelper`, and that refuses a parent of any other version.

No fix has been tried.

**Test.** None. It would need a server on a private copy of the JDK.
