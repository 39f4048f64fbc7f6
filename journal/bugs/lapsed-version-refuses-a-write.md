# A write was refused because its version had lapsed, though it had time for another

**Found by** the simulator, in seed 901005596 at 9bc90b32.

**How it showed.** A put that began after all faults had ended was refused, with 1.3 s of its 2 s left.

**Cause.** The network had delayed the requests of earlier writes, which now took the three reservations that this seed has room for. The put chose its version, and waited for room to reserve it.
Room came when those reservations lapsed. They had higher counters, so the put's version lapsed with them, and a write never chose twice.
With the usual room, a second step that is slower than another write's timeout ends the same way.

**Fix.** A write that has sent no value begins again, as a new writer. Under its old id, a late request could lower its new reservation.

**Test.** `LaterWriteScenariosTest.aPutWhoseVersionLapsesBeforeItsValueIsSentTakesAnother`, and two breaks in `sim/teeth/later-writes.txt`.

**Cost.** None.
