# A gateway with write rights ran FLUSHDB for an admin

**Found by** an independent tester (a model) of the guards and limits.

**How it showed.** A client that was an admin in the gateway's `--users` emptied the cluster, although the gateway's own user could only write. A gateway that could only read accepted `SLOWLOG RESET`.

**Cause.** The gateway did not know its own rights, and left the cap to the replicas. But `FLUSHDB` reaches them as plain deletes, and `SLOWLOG RESET` never does.

**Fix.** A node's welcome says which rights the link has, and a session needs both its own rights and those. A node ends a link whose rights change, so the gateway hears of that as it dials again.

**Test.** `SecureClusterIT.aGatewayOnLoopbackTakesAUsersFileWithoutTls`.

**Cost.** One more byte in the welcome, under wire version 3. A gateway that is meant to flush must sign in as an admin.
