# Which clocks may confirm each other

[Proven time](proven-time.md) supersedes this page for when a value expires. It still holds for the time that a life starts at.

## The problem

Expiry goes by the median of three clocks, so that one wrong clock expires nothing. A peer's clock was its last pong,
carried forward on the local monotonic clock for as long as the peer stayed silent. So: set A a day ahead, kill it,
correct it, write keys with 12 hours to live, and set B a day ahead. B's median of (A's old reading, B, C) is a day ahead, and
every key gets a tombstone. The mirror image, with slow clocks, starts lives a day early.

The simulator could not have found it. Its checker counted each clock as being as wrong as it had ever been, because that is
what the code did. With the checker made strict and a fault that passes one wrong clock from node to node, seed 274 of the first 400
failed, and so did four of the seven scenarios in `ExpiryClockScenariosTest`.

## Options

| Option | Why not |
|---|---|
| Forget a reading after a second | Correct A and set B wrong within that second, and it fails as before. Correcting a clock needs no restart |
| Also believe a jump only after it has lasted two seconds | Exact, but a node that has just started knows no time, and serves values that expired while it was down |
| Use only pairs of the own clock and one peer's, read around one ping | Exact and small. But a node whose own clock is a day ahead has no pair without it, and would start lives a day late |
| Keep the widest bounds of the last few readings | One slow pong then delays expiry and lengthens lives for several pings |
| **Track, for each clock, since when it has run without a jump. Two clocks pair only if those spans overlap** | Chosen |

If the spans overlap and both clocks are wrong now, both were wrong at one moment, which the promise excludes. The own clock
pairs with a peer's first pong, so a start costs nothing. Two peers pair from their second.

- A jump is a reading that claims over 10 ms more than the span's *first* reading allowed. Comparing with the previous reading
  would let a clock creep a day ahead in small steps. A slow pong claims less, so it ends no span.
- A peer that has been silent for five pings pairs with nobody. Otherwise two clocks that were once wrong together would go on counting after one had died.
- With no pair at all, the last bounds are carried forward, and held back by the own clock. Replicas that can't hear each other still expire values.

## What is left

No protocol sees a clock that jumps away and back to the same error between two readings. A step under 10 ms passes for drift, so two
clocks that are wrong in turn can end a life 10 ms early. The checker allows those 10 ms, and only then. What two clocks that disagree did to lives and reads is in [a later entry](bugs/answers-rest-on-one-clock.md).

A jump of the own clock is now believed one ping later. `anExpiryThatAReadSawOutlastsAMomentaryJumpOfTheClocks` relied on its being believed at once,
and now waits for that ping. It still fails when an expired value is hidden without a tombstone.
