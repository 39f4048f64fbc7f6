# The lock of `user` shut out the file's owner

**Found by** an independent tester (a model) of the fixes to the tools. [Making commands take turns](tools-misreport.md) had caused it.

**How it showed.** After root had run `user` once, the owner of the users file was denied. So was an owner who reached the file by a link in somebody else's folder.

**Cause.** The lock was a file beside the given path. It stayed, and Java locks only a file that it may write.

**Fix.** `user`, `certs`, `up` and `down` lock the folder itself with `flock`, which needs only the right to read it and leaves nothing behind. `user` locks the folder of the real file.

**Not done.** A file in a folder that its owner can't write still can't be changed, as in 0.2.0: writing in place could leave half of it. The error now says so.

**Test.** `TrueReportsIT.commandsTakeTurnsThroughLinksAndLeaveNothingThatCouldShutOutAnOwner`.

**Cost.** On NFS, only commands on one machine take turns.
