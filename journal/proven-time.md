# Proving that a value's time has come

## The problem

A value could expire early by up to 200 ms if one node's monotonic clock leapt, and by 10 ms if two wall clocks were a little fast in turn. `EarlyExpiryTest` showed both.
The first came from counting on from a peer's last reading, the second from steps that pass for drift. For a lock, either means two holders.
[An earlier page](bugs/fast-running-clock-expires-keys.md) had accepted both as the price of quick reads.

## Options

| Option | Why not |
|---|---|
| Use only actual readings, less the 10 ms that pass for drift | The margin must really be 20 ms, since a clock can fall 10 below its span's first reading and then rise 10 above it. Every read in that time after an expiry would wait. With a rate limiter's one-second keys, that is 2% of their reads |
| Subtract only the gain that was seen in a clock's span | One late pong looks like a gain, so a loaded node would always pay the whole margin |
| **Read the own clock before a ping and after its answer, and take the least of those and the peer's reading** | Chosen. It needs no margin and no field in a message |

If the own clock is right at either end, that reading has been reached. If it is wrong at both ends, it was wrong in between, so the peer's was right. What is left is a clock
that is put right and goes wrong again within one round trip, while the other is wrong for just that time. No reading need show that, but [Linux reports it](bugs/clocks-fast-in-turn.md).

The proof is up to a ping interval old. So a replica that meets an expiry which it can't yet prove pings at once, with one such ping on its way to each peer at most. The coordinator already asked again
in that case, after 0.25 ms. The earlier page had feared "a further round trip and a retry" for every such read. That is what it costs, once for a shard, beside the sync of the tombstone that the read waits for anyway.

## Wrong guesses

I left out proofs from two peers' clocks, since a replica whose own clock is slow can copy the others' tombstones. An independent tester (a model) then broke the link between those others, and every read of an expired key was refused, where 0.3.0 answered.
The same three readings now also come from the two peers. Those are asked at once, so that proof takes three pings.

I took a proof to be good for ever, since time does not go back. `twoFastClocksStopCountingOnceOneIsDead` then failed: two clocks that were wrong together had proven a time a day ahead, and
the dead one's proof went on expiring values. That is outside the promise, but it held before. A silent peer's proof now counts only while no peer is heard.

## Tests

`EarlyExpiryTest`, `ProvenTimeTest`, and breaks in `sim/teeth/clocks.txt`. The simulator's checker no longer allows the 10 ms for an expiry.
