# One clock that ran fast deleted live keys on all three nodes

**Found by** an independent tester (a model) of the core.

**How it showed.** A node was cut off for three minutes while its clock ran 8% fast. Once it was back, keys were gone 4 s before their time. When its source of time leapt by an hour, keys with 30 minutes to live were lost with no other fault.
Release 0.2.0 reasons in the same way.

**Cause.** A replica that heard no peer went on from the last agreed time by its monotonic clock, and took that for a second opinion on its wall clock. But both come from one oscillator. It wrote tombstones, which its peers later pulled.
Every test had moved the wall clock alone.

**Fix.** Expiry goes by what two clocks have been seen to reach. With no pair of clocks, that time stands still. A peer's reading is counted on only until the next is due.

| Other cure | Why not |
|---|---|
| Count no reading on at all | A read of a key that has just expired would wait up to 200 ms for the next reading, which is longer than many clients' timeouts |
| Ask for a reading whenever such a read comes | Every key that is read as it expires would cost a further round trip and a retry, to remove an error that is within the 200 ms that clocks may differ by anyway |

**What remained.** What a clock gained between two readings could end a life early, by 200 ms at most. [A later design](../proven-time.md) ends that.

**Tests.** `ExpiryClockScenariosTest.aNodeWhoseClocksGainWhileItIsCutOffExpiresNothing` and `aSmallLeapDoesNotCarryThePeersClocksAlong`, each with a break in `sim/teeth`. In random seeds, a node that is cut off now sometimes gains time on both clocks.
`replicasThatHearNobodyStillExpireValues` expected the faulty rule. Its successor expects a refusal, and absence once the nodes hear each other.
Two of `DisputedClockScenariosTest` held back all readings for good, and now let them through 200 ms after the request. They expect the same answers.

**Cost.** While no two of a key's nodes hear each other, a key whose time has come is refused, where it was read as absent.
