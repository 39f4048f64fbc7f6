# A password from a pipe was taken for empty

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The documented `init` for Kubernetes, with `--password-file /dev/stdin`, always failed with "has no password on its first line". So did any command whose password came through a pipe. Release 0.2.0 has the same fault.

**Cause.** Files of passwords, users and certificates are followed for changes, by comparing their contents. The reading for that drained the pipe.

**Fix.** What is not a regular file is read once, and not followed.
A second tester found that a gateway read its password twice, to sign in and for its own clients. For a pipe it now uses the one that it has (`SecurityTest.aGatewayDoesNotReadAPipeASecondTime`).
The first fix stopped following all the TLS files if one was a pipe, so with an authority from a pipe a renewed certificate was silently never taken up. A developer (a model) confirmed that lead. The others are followed now.
A process's own certificate and key must be files. A pipe there is refused by name, where a named one hung the start.

**Tests.** `ReloadedTest.aPipeIsReadOnceAndWhatItSaidStands`, and the two for pipes in `DiallerTrustTest`. Each fails without its fix.

**Cost.** None.
