# The systemd unit restarted removed and replaced nodes for ever

**Found by** reading, and confirmed on real processes by a developer (a model).

**How it showed.** Such a node exited with 1, as after any failure, so `Restart=on-failure` would start it every few seconds. A replaced one would take its name back as soon as its successor was down.

**Cause.** No exit status told an end for good from a failure.

**Fix.** A node exits with 78 if it is removed, if the map gives its name to another address, or if another process answers under its name as it starts. The unit has `RestartPreventExitStatus=78`.
A process that replicas outbid still exits with 1. It may be the rightful one, and its next start finds out. So does one that the leader turns away from a new address, since that clash can pass.

**Test.** `DismissalIT`. The unit itself has still not been run under systemd.

**Cost.** Scripts see 78 in place of 1. A node whose move a forked map has forgotten has to be started again by hand.
