# A key returned that only a removed node had purged

**Found by** a developer, by reading, and then shown in the simulator.

**How it showed.** C is away, and A and B, short of room, purge a delete. B is put back to a snapshot, or wiped. A is removed, but runs. After `accept-loss` the key was back, though the command had used A's copy.

**Cause.** A salvage took only what a copy holds. A purged delete shows only in what it lacks.

**Fix.** A removed member whose disk is sound says up to which counter it has purged. Once all values are in, the salvaging replica asks it about its own keys, and gives each that it lacks below that counter a tombstone (`MissedPurges`).
No fence need check that copy. If it is itself a snapshot, every later write ranks above its purges. That does not hold across an accepted loss, so it must know of the last one.

Sifting the members on its word was the other design. It would make a good third disk known bad, and ask for `accept-loss` a second time. A tombstone reaches that disk by repair.

**Tests.** `PairPurgeScenariosTest.aRemovedPartnerKeepsOutWhatWasPurgedSinceASnapshot`, which was expected to fail, and the three after it. Their breaks are in `sim/teeth/copies.txt`.

**Cost.** One more pass over the partition's keys in such a salvage. A removed node of 0.4.0 vouches for no purge.

**What is left.** If A is wiped or damaged, no disk shows the delete. It is then a lost write like any other that only A and B held.
