# A replaced machine that restarted while it was cut off ended its successor

Superseded in part: [disk numbers](../disk-numbers.md) now order a node's processes, and no clock does.

**Found by** an independent tester (a model) of the fixes to membership.

**How it showed.** A node was cut off, and a successor took its name and its DNS name. The old machine was restarted, and then the network healed. The successor ended with
"has since been started as another process". The old process ran on where no peer could call it, so its partitions had two copies. No answer was wrong.
In 0.2.0 neither process ends, and [both vote](superseded-process.md).

**Cause.** `SuccessorCheck` runs once, at the start, and takes silence for consent. The old process has not fenced, so `OwnIncarnation` takes the successor's bid for a predecessor's, and outbids it.

**Fix.** A replica does not hear a process that is new to it while its own link to that node is answered by another. It dials the node's address anew (`AddressCheck`). If the caller answers there, or nobody does,
the caller is heard. Otherwise it is told so, and ends. This only withholds messages, so the rules of fencing are unchanged.

| Option | Verdict |
|---|---|
| Hold the start until some node answers, and check again | A last survivor that can't call its own address would never start, and an old machine on which the name leads to itself would pass |
| Go by the link that is open | After a change of DNS it still leads to the replaced machine, which would then end its successor |
| Let the caller wait | It would win as soon as one link to the successor broke |

**Tests.** `WrongClusterTest.aReplacedMachineThatStartsAgainWhileCutOffLeavesItsSuccessorAlone`, two scenarios in `TwinScenariosTest`, and `sim/teeth/identity.txt`.

**Cost.** One message type, in wire version 3. An ordinary restart pays nothing. If the old machine still runs and a peer still resolves the name to it, the new one ends, and must be started again once the name has moved.

**Limit.** A peer that can't reach the successor just then hears the old machine, which wins as before. That is safe.
