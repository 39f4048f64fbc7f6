# A full node ended the seal when a peer restarted

**Found by** `SickNodeScenariosTest.soIsAFullDisk`, once another change had shifted its random draws.

**How it showed.** C was full and sealed out. A restarted, C fenced, and A and B had to seal again. Until they had, neither could restart from the other alone. No answer was wrong.

**Cause.** A full node comes back if one of the other two is in need, and any peer that was not whole counted as such. C's retry had only to fall within A's restart.

**Fix.** A sealed peer is not in need, unless it says that it can't call out.

**Test.** `aFullNodeLeavesTheSealAloneWhileAPeerRestartsThroughIt`, with a break in `sim/teeth/identity.txt`. It costs nothing.
