# `--dir` acted on whichever cluster ran on the folder's ports

**Found by** an independent tester (a model) of the operators' tools.

**How it showed.** Two folders had the default port, and one was down. `restore --overwrite` and `node remove` with that folder overwrote the other cluster's values and removed one of its nodes.

**Cause.** A folder stood only for its ports.

**Fix.** Commands take the cluster's id from the nodes' `control/node` files, by majority, so that one foreign folder doesn't decide. Admin connections name it in their handshake, and the Java
client's map is compared with it before any request. A folder with no id yet needs one of its own nodes running.

**Test.** `TrueReportsIT.aFolderNeverStandsForAnotherClusterOnItsPorts`.

**Cost.** None.
