# A client kept a partition's old voters after a fork of the map

**Found by** an independent tester (a model) of the clients, by reading.

**How it showed.** Against scripted replicas only. A new map gave a partition other members under the same epoch, and the client went on asking the old ones.
Real replicas mix their placement into their stamps, which keeps the votes of two forks apart. No wrong answer was seen on real processes.

**Cause.** `Routes.adopt` compared epochs, which forked maps can share.

**Fix.** It compares whole placements. That costs nothing for a placement that two maps share.

**Test.** `ReadTest.aForkedMapWithTheSameEpochReplacesTheVoters`.
