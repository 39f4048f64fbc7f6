# A replaced node that thawed ended its successor, and itself

Superseded in part: [disk numbers](../disk-numbers.md) now order a node's processes, and no clock does.

**Found by** an independent tester (a model) of the core.

**How it showed.** A frozen node was replaced under its name at another address. It thawed while its successor had been silent for 1.5 s. The leader moved the node back to the old address,
and both processes ended, the successor with status 78, after which systemd does not restart it. The node's partitions stayed on two copies. No answer was wrong.

**Cause.** A node that no leader calls sends a `Claim`, in case the map has forgotten it or its address. A peer passed on every claim that differed from its map, and the leader asks only that
the listed address is silent. But the claimant's map was merely old, and it ended as soon as it had the new one.

**Fix.** A peer drops a claim to another address unless the claimant has shown, on that link, a map at least as new as the peer's (`HeldMap.isOutdated`). A claimant with an older map ends anyway.
Claims from a fork of the same or a later version, or from a node that the map lacks, pass as before. A node that starts at a new address says `Hello`, which is unchanged.

**Tests.** `NewAddressesTest.aReplacedNodeThatThawsLeavesItsSilentSuccessorAlone`, and two breaks in `sim/teeth/identity.txt`.
On real processes the successor ended in 4 of 4 runs before the fix, and in 0 of 14 after it. In two of those the old process ended with status 1 and was started again, as systemd would do.
Three more runs with such a restart reached their time limit on an overloaded machine, without a verdict.

**Cost.** None in speed, format or messages.

**Limits.** Each costs only availability. A later tester saw the first: the thawed process exited with 1 in 7 rounds of 26, and 1 of 6 restarts then took the name. That cluster was not healthy 90 s later, with CPU short,
and its logs were lost. Two deliberate takeovers healed in 18 s. The other two come from reading the code.

- An old folder that has saved the newer map looks like a node that has moved. If it is started again while the successor is silent, it takes the name, and the successor ends with 78.
  That takes an operator, unless the map is saved in the moment between being superseded and exiting with 1.
- A rebuild of a leaderless map places a node where it answers, so an old process that takes part before it has heard of the newer map gets its address back.
- A peer whose own map is no newer than the claimant's, and lists a still earlier address or lacks the node, passes the claim on.

See also [the old machine that restarts while it is cut off](cut-off-restart-ends-successor.md).
