# Retiring a password failed requests

**Found by** an independent tester (a model) of the fixes to the tools. [Ending withdrawn sign-ins](withdrawn-users-keep-access.md) had caused it.

**How it showed.** In the documented change of a password, gateways and Java clients that had the new one lost requests at `--retire-old`.

**Cause.** A node closed every connection that the old password had opened, with whatever was in flight. `RotationIT` missed it, since its reads and plain writes are sent again.

**Fix.** The node asks the dialler to sign in again on the open connection. It reads its password anew, and the connection stays if that gives the same rights.
A wrong answer closes it, and so do 5 s without a right one.

**Not done.** The Redis protocol can't ask a client to sign in again, so Redis clients must reconnect or send `AUTH` before the old password is retired.

**Test.** `SignInTest`.

**Cost.** Two signals in wire format 3. A native client that doesn't answer keeps its withdrawn rights for 5 s more.

The fault `rotate` had kept its Redis connections through the whole change, which only the old bug allowed. They got `NOAUTH`, stopped, and left a write unrecorded. They now reconnect when their password changes, as the manual says. `NOAUTH` still fails the run.
