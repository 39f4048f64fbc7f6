# After `accept-loss`, the slower rebuild waited for a removed node that had rightly stopped

**Found by** an independent tester (a model) of membership, once, on busy cores. A developer (a model) found a cause by reading and showed it in the simulator. The tester's run was not traced.

**How it showed.** The cluster was still unhealthy 90 s after the command. In the scenario, the third member asks for `accept-loss` for ever, while the other two serve.

**Cause.** A removed node stops once two members are whole. The third judged whether it needed that node's copy by the members' answers from before, and asked them again only after a salvage had succeeded.

**Fix.** After a salvage that fails, it greets the members that were not whole. If one now is, it pulls from them again, and so finds that it needs no other copy.

To pull again after every failure is shorter, but `status` would then show the wait for a silent keeper only some of the time.

**Test.** `AcceptLossScenariosTest.aSlowRebuildDoesNotWaitForARemovedNodeThatHasSinceStopped`.

**Cost.** Up to two small calls for each retry, while a keeper is silent.
