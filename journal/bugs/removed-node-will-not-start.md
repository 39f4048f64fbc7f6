# A removed node with the last copy would not start, and advised emptying its folder

**Found by** an independent tester (a model) of membership, on release 0.4.0.

**How it showed.** A node heard of its removal and stopped. Its two peers died before its successor had copied anything. Started again with the present seeds, it exited at once, and `accept-loss` found no copy of 1,000 keys.

**Cause.** It asked only the members of its saved map whether its copies were needed, and took silence for a no.

**Fix.** If none of those answers, it asks its seeds for a newer map of its own cluster, and then that map's members. If nobody answers, it says that it can't tell.
The last words of every removed node now say to keep the folder, since a copy that is not needed at that moment can be the last one later.

We did not let it run on until somebody answers. A removed machine with stale seeds would then never stop, and its folder is as safe either way.

**Test.** `AcceptLossTest.soDoesOneThatKnowsNoneOfThePresentNodesButAsSeeds`.

**Cost.** With no member running and a frozen seed, it takes 5 s longer to stop.
