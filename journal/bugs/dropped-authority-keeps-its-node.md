# A node of a dropped authority went on receiving data and voting

**Found by** an independent tester (a model), on real processes. That clients and gateways had the same hole was a lead, which the tests below confirmed.

**How it showed.** The authority was replaced as the manual says, to shut out a node whose key had leaked. That node still received 90 of 100 later values, and was the second copy of acknowledged writes. `status` showed it as down.

**Cause.** Only accepted connections were watched, and replication runs over the links that a coordinator dials. A dialler checked its peer once, at the handshake.
A Java client read its authorities only before a new connection, and gave its latest password to any connected node that asked it to sign in again.

Two smaller holes lay beside it. A peer could finish TLS before the drop, and send its hello at any later time, which gave it a node's rights until the next sweep.
And a closing TLS connection waits up to 3 s for a peer that doesn't read, so such connections could hold up the paced closing of the others.

**Fix.** A link stands only while a handshake would still accept its peer. `KnownNodes` keeps one verdict for each node's certificates, and judges it again, away from the loops, when the authorities change or a certificate expires.
Both ends ask it before their first word, and `Standings` watches dialled links as it does accepted ones. Every link of a node, a gateway, a client, a feed or a subscriber is dialled by one class, and datagrams end with their trunk.
A client looks at its file every second, and again after it has fetched a password and before it sends one. A link that has lost its standing is cut without TLS's farewell.

**Not chosen.** Proving the new certificate on the open connection, as a new password is proved, would spare the redial. It needs a new exchange, and requests are sent again after a redial anyway.

**Cost.** A change of authority now redials clients' links too. A Java client reads one small file a second. A cluster whose certificates expire stops at that moment, where it used to stop link by link.

**Tests.** `DroppedAuthorityTest`, whose four cases of a drop failed without the fix, and `KnownNodesTest` for expiry.
