# Nodes that resumed from a suspension kept the old time

**Found by** an independent tester (a model), on real processes. It stopped them, and had a preloaded library leave the pause out of their monotonic clocks, as Linux does for a suspension.

**How it showed.** Just after two or three nodes resumed, expired values were read, acknowledged values vanished early, and locks were granted twice. No wall clock was ever wrong.

**Cause.** A node counts on from its peers' readings by its monotonic clock. So both readings were behind by the suspension, still seemed fresh, and agreed. The node's own wall clock seemed to have jumped, and was outvoted.
Two such nodes settled the old time until their next pongs.

**Fix.** A node can't tell a jump of its wall clock from one of its monotonic clock. So after a jump, only the readings that it has asked for since make a pair (`AgreedTime.clockOf`). Without a pair its vote is unsettled, and the request waits.

- Each batch of votes now looks for a jump. A vote on a value without an expiry did not, and two of those can settle the time for a third.
- A suspension under 10 ms passes for drift. The simulator's first seed with the new fault that failed was of that kind: a `TTL` was 6 ms too long. A node's time may now be 10 ms above its peers' bounds.

**Options not taken.** Counting on by the boot clock makes a suspension an ordinary pause, and costs no wait. But a hypervisor can hide a pause from that clock too, and then only the wall clock shows it.
Making every loop's `nowNanos` the boot clock has the same gap, and much code compares it with `System.nanoTime`.

**Tests.** `SuspensionScenariosTest`, and four breaks in `sim/teeth/clocks.txt`. Half of the seeds now suspend nodes together, with their timers, and with or without their boot clocks.

The tester's script now shows no wrong answer, but all its writes are refused: they come before the loop has noticed its standstill (see below). Sent 40 ms later, all 120 were saved and right, where 0.4.0 gave 170 wrong answers.

**Cost.** Redis writes that arrive within 25 ms of the end of a suspension of over 2 s can be refused. After two of a key's nodes resume, requests that depend on expiry wait up to 200 ms. So they do if one node's clock is set while another can't vote. A fast clock can lengthen a life by 10 ms more.
A batch of votes reads no more clocks than before, since the lease needs the same reading.

## Other users of the monotonic clock

| User | After a suspension |
|---|---|
| The 2 s bound on a Redis write | **Had the same fault:** commands that had been received ran late. It now goes by the boot clock, since a step of the wall clock must cancel no write. `ClosedClientTest` shows it. Each write reads that clock through a downcall |
| Leases | Already go by the boot and wall clocks |
| The wait for leases to end, and every timeout | Last longer, which is safe |
| The proof of an expiry | Counts on from nothing |
| The feed's and the standby's "as of" times | Are lower bounds, and may be too low for one ping. A consumer's hold that is renewed just then can end early, after which it lists again |
| `import` | Takes the time since it read a life off that life. If its own machine is suspended in between, the keys in flight live longer by that much. This is from reading, and not changed |
