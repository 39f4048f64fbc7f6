# `status` blamed a refused certificate on load

**Found by** an independent tester (a model), on real processes.

**How it showed.** One node missed its new certificate in a change of authority. `status` said to check the machine's load, and the node logged that its peers wanted a password. Once, `status` also printed a stack trace from closing a TLS connection.

**Cause.** A census knew only that a report was missing. The network kept one last refusal for all peers, which a command showed only if it failed as a whole.
TLS leaves out a certificate whose authority the other end doesn't name, so the peers took the node for a client.

**Fix.** The network keeps the last refusal for each address, until that address welcomes a link or stops listening. Advice on a silent node begins with it. A node or an operator that is asked for a password is also told that a trusted node's certificate would do.

**Not done.** The stack trace has not been seen again, and its cause was not traced.

**Cost.** None.

**Tests.** `RefusedNodeTest`, and `DroppedAuthorityTest.aDiallerKnowsWhyUntilTheNodeIsGone`.
