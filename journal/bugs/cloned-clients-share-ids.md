# Clones of a Java client shared their ids

**Verdict.** It was real. Each connection now draws a *salt* from the operating system, which goes into the ids of writers and coordinators. It costs one system call a connection.

**How it showed.** A model that read the code saw that those ids come from a generator in the heap, which CRaC and Lambda SnapStart copy. A tester (a model) gave two JVMs one generator's state by reflection, and had each increment 100 keys. All 200 increments were acknowledged, and every key held 1: the second clone got the first one's receipt. Two plain writes could likewise get one version. No real checkpoint was made.

**Fix.** A clone has all its parent's memory, but none of its connections. So `Routes` draws the salt whenever a link comes up. A request that no node has yet answered takes the new salt before it is sent again. One that has been answered keeps its id, so that a repeat is still recognised.

| Option | Why not |
|---|---|
| CRaC's hooks | They cover one way of cloning, and need a library |
| A new id from the operating system for each request, or each turn | A key's record keeps few receipts, one for each coordinator, so repeats would end `UNCERTAIN` more often |

Neither was built.

**Tests.** `ClonedClientScenariosTest`, with breaks in `sim/teeth/clones.txt`. With the fix, the tester's two JVMs counted 2 on every key.

**Cost.** A write that changes its id left its first reservation behind. It now [releases it](proposal-overtaken-by-its-store.md), once a reply on an old link shows that the process is no clone.

**Limits.** A call that is under way at the snapshot may be applied by each clone. And by reasoning, clones that go on with a TLS session's datagrams use the same key until they connect again. So [the manual](../../docs/java-client.md) says to let calls end first, and to close a client with TLS.
