# Connections that never signed in kept every client out

**Found by** an independent tester (a model), on real processes.

**How it showed.** 1,024 TLS connections to each node of a secured cluster sent `PING`, got `NOAUTH`, and stayed. A minute later no user could connect, and a gateway could not start.

**Cause.** A Redis connection got a client's place at its first byte, and kept it for good. Only connections that had sent nothing gave way.

**Fix.** Where a password is required, a connection has a place only while it is signed in. It takes one when its password passes, and is a stranger before that, and again within a second of `RESET` or of the end of its password.
The stranger that gives way is the oldest of the largest crowd, where a crowd has one source and one stage: silent, heard or encrypted.

**Not chosen.** A deadline for signing in leaves the places to whoever reconnects in time, and breaks pools that sign in at first use.
Plain oldest-first lets strangers that reconnect whenever they are closed turn the whole queue over while one honest handshake is under way.

**Cost.** On a full, secured port, `max number of clients reached` is now the reply to `AUTH` or `HELLO`. The places are counted under a lock, which is taken a few times for each connection and never for a request.
A flood of whole TLS handshakes still takes the listener's thread, which is a matter of time and not of places.

**Tests.** `PlacesTest`, and the floods of `HeadcountRulesTest`.
