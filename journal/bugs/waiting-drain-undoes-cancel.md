# A waiting `node drain` undid a cancel, and missed a restart

**Found by** an independent tester (a model) of the fixes to the tools, as a lead.

**How it showed.** A second after `node drain --cancel`, a command that still waited had begun the drain again. After a restart of the node it could call it safe to stop, by a check made while no drain was on.

**Cause.** [To keep its drain from lapsing](tools-misreport.md), the command asked for a new one each second, and took any answer for proof that the last had held.

**Fix.** A renewal only prolongs a drain that is on, and the answer says whether one is. If not, the command exits with 1.

**Tests.** `TrueReportsIT`, and `GrowthAndLossTest.aDrainOutlivesItsTenMinutesOnlyWhileItIsRenewed`.

**Cost.** If the node restarts while the command waits, run the command again.
