# One wrong clock, or a slow network, changed an answer

**Found by** independent testers (models) of the core and of conditional writes.

| With one node away, and | What happened |
|---|---|
| One clock an hour slow | `EXPIRE 600 GT` answered 0 for a key with 20 s left, which then expired |
| One clock a day fast | A life of 2 s lasted a day, and `TTL` answered 0 for a key with an hour left |
| Replies 700 ms late | A value was read 500 ms after its expiry |
| Two clocks slow in turn within one write | A life of 30 minutes ended at once |

## Cause

Replicas knew bounds on the time, but each answer picked a point. Values were served until the lower bound had passed their expiry, lives began at the higher of two clocks,
and `TTL` and `EXPIRE GT` took the clock of whichever replica gave the value.

## Fix

Every vote carries a `Time`, which is *settled* unless the clocks that the replica can compare are provably over 200 ms apart, with no third to decide. A replica that hears nobody compares its clock with the last bounds, carried forward.

- Whatever uses the time needs two settled votes that are no further apart than 200 ms and the request's own duration, and takes the later. The third replica is asked first, and after 300 ms the request is refused.
- A read returns a value only if its expiry is later than the votes' time, or than the latest of the disputed clocks. Otherwise it reads again, until a replica has written the tombstone.
- A round shows a value whose time may have come only to a request whose own read found it alive. Others wait for the next round.
- Two clocks that are wrong in turn within one request give votes that agree, and a slow link hides the error from both nodes. But the later voter's clock was set between the votes, which it can see by itself (`Steps`).
  So for an hour it bears the burden of proof: its vote is settled only if its bounds, round trips included, are within the 200 ms.

## Ideas that were dropped

- At first only replicas compared clocks. If all messages from a fast node are late by more than its error, neither node can prove it, so the coordinator compares the votes too.
- Keeping the best lower bound of a peer's clock cures a delay that sets in, but not one that lasts. It would also hide a step back that is smaller than the delay.
- Refusing whenever a round trip is long would cure clocks that are wrong in turn, but would refuse right clocks under every overload.
- Trusting the clock that has not jumped would refuse less. But a suspended virtual machine loses time on both of its clocks, and sees the other node jump.

## What remains

A clock that is fast by less than the 200 ms and the duration of a request passes for right, and can lengthen a life by as much.
[Steps under 10 ms](../expiry-clocks.md) still go unseen.

## Tests

`DisputedClockScenariosTest`, whose scenarios failed before the fix, and `ClocksDisagreeTest` for the Redis replies. Every seed now checks, to 2 ms while at most one clock is slow, that no value is seen after its expiry.
It also checks each `TTL` and the start of each life. `faults` no longer excuses anything under wrong clocks.

Four older scenarios read or wrote while one node was dead and another's clock was wrong, and expected an answer. They now expect a refusal, and the value once the clock is right.

## Cost

While a node is away and the other two clocks disagree, relative lives, `TTL`, and reads of values that expire between the two clocks are refused. So are scans that meet such a value.
The same goes for two nodes whose clocks were set in the last hour, while their round trips take over 200 ms.
A read at the moment of expiry waits until the nodes have heard each other's clocks pass it. Every vote compares the clocks, and is one byte longer.
