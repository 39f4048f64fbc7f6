# One rule for "too late"

The forecasts on this page are replaced by [the window of what was served](served-rate-window.md).

## The problem

Overload should end in refusals. Twelve clients with 4,000 puts each, on three cold nodes that share one core, left 88 and 1,047 writes uncertain in two runs.
A write had four forecasts: a fixed margin, its quicker step, the growth from one step to the next, and the last store.

A trace of each late write showed two causes. The window for stores grew fourfold on a round's *quickest* store, to thousands in flight, and stores then took 250 to 600 ms.
And values left with 300 to 700 ms to go, when the last reply had been quick but others had just been slow. Most of those were in the first second.

## The rule

`Operation.hasTimeFor`: the time left must cover the remaining steps. One step may take as long as the slowest reply of the last 0.5 to 1 s, plus the range of those replies (twice it for stores that queue in the nodes).
It is TCP's retransmission timeout with a range in place of a deviation, since replies come in batches. A steady link needs no special case: its range is zero.
The rule is also asked at admission, unless nothing is in progress. The window for stores grows only as far as its slowest store allows.

| Tried, on `CrowdTest` and `OverloadTest` | Result |
|---|---|
| The worst case for every remaining step | Idle nodes behind a wavering link refused writes |
| No check at admission | A spike saved 1,545 writes where the test wants 2,250: first steps were wasted |
| Remembering 250 ms | 16 uncertain writes |
| A target of 80 ms for stores, not 150 | A burst saved 3,159, under the test's 4,000 |
| Three or four times the range | The real flood left 0 and 5 uncertain with three, but callers who had time were refused |
| A first window of 32 writes | Five tests failed |
| A margin of at most 80% of the timeout | 38 uncertain writes in a crowd of 256 |
| Forgetting at the first quick reply | No change |

## What it gained and cost

Two expected failures now pass: a burst that only the logs can't take, and a crowd whose queue is in the network.
**The real flood is not cured.** Three runs on a busy machine, with the write in two steps too, left 1, 23 and 55 uncertain and saved 110,000, 35,000 and 30,000.
They were made before admission let one write through when nothing is in progress. Three more after that, at a load average above 200, left 724, 8 and 86, so the gain on real nodes is within the noise. On a starved core a store can take 600 ms just after others took 200, and no forecast sees that coming.

After a stall of two replicas for 400 ms at half load, 829 of 2,400 writes are refused. The old rules refused 136 of 1,500. The stall's backlog passes for a queue, and is remembered. That is [since cured](stall-backlog.md).

Next we would count a stall's backlog apart from a queue, and have a node answer a write's first step only while its log could take the value promptly.
`Entrance` still has its own limits on waiting in line, and `HandOver` one for rounds that queue.

## One queue for bytes

The Redis port, rounds, large replies and large uploads now wait in a `ByteQueue`. Each keeps its own test of what fits, so this saved few lines.
