# A replaced machine that restarts while it is cut off ends its successor (open)

**Found by** an independent tester (a model) of the fixes to membership.

**How it showed.** A node was cut off, and a successor took its name and its DNS name. The old machine was restarted, and then the network healed. The successor ended with
"has since been started as another process". The old process ran on where no peer could call it, so its partitions had two copies. No answer was wrong.
In 0.2.0 neither process ends, and [both vote](bug-superseded-process.md).

**Cause.** `SuccessorCheck` runs once, at the start, and takes silence for consent. The old process has not fenced, so `OwnIncarnation` takes the successor's bid for a predecessor's, and outbids it.

**Way out.** Stop the old machine, and restart the successor.

**Cures that were weighed.** Neither was built.

- Hold the start until some node answers, and then check again. But a last survivor that can't call its own advertised address would never start, and an old machine on which the name still leads to itself would pass.
- Have each peer say which process its own calls reach, and let a process that has not fenced give way to that one. This looks right. It changes the rules of fencing, so it needs long sweeps of the simulator.

**Test.** `WrongClusterTest.aReplacedMachineThatStartsAgainWhileCutOffLeavesItsSuccessorAlone`, which is expected to fail.
