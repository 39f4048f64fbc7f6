# A password from a pipe was taken for empty

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The documented `init` for Kubernetes, with `--password-file /dev/stdin`, always failed with "has no password on its first line". So did any command whose password came through a pipe. Release 0.2.0 has the same fault.

**Cause.** Files of passwords, users and certificates are followed for changes, by comparing their contents. The reading for that drained the pipe.

**Fix.** What is not a regular file is read once, and not followed.
A second tester found that a gateway read its password twice, to sign in and for its own clients. For a pipe it now uses the one that it has (`SecurityTest.aGatewayDoesNotReadAPipeASecondTime`). A TLS key must still be a file.

**Test.** `ReloadedTest.aPipeIsReadOnceAndWhatItSaidStands`, which fails without the fix.

**Cost.** None.
