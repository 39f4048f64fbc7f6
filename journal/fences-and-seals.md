# Fences and seals

## The problem

R4 and R5 need a replica that starts to void every vote of its earlier lives, and need two survivors
to be able to go on without the third, with no help from the map. The first plan had one number a
partition, which requests carry and replicas adopt. It leaves open how a seal works without the map.

## What was tried

These were worked through on paper, before any code. A, B and C are the members.

| Design | History that breaks it |
|---|---|
| One number, picked above what the peers report, adopted at once | C returns and fences only B with g. B acknowledges w under g, is wiped, and restarts through sealed A, which never saw g. B picks g' below g. A adopts g from a client and acknowledges w: one copy. |
| A seal is a new number, agreed by compare-and-set at the partner | A asks B, B asks C and C asks A, all at once. All three accept. A ends up sealed while B and C vote under a higher number without it. |
| The same, reserved first at both sealers | B reserves for A and then for C. It adopts A's number, A becomes sealed, and B adopts C's higher one. Paxos's accept rule cures that, but a proposer that dies then leaves the two survivors split, and needs a third kind of round. |
| Any replica excludes a silent peer by itself, once a term | Safe, but one broken link between A and B makes each exclude the other, and no two votes combine. |
| A seal that outlives a change of number | A comes back with an old disk that says "sealed", adopts the current number by gossip, and is trusted by a restarting B. |

## What was chosen

A fence is (term, restarts, out).

- **A term is reserved everywhere before it is shown anywhere.** A starting replica reads the
  reservations of all other holders, has them all save a higher one, and then opens it. No earlier
  life can have voted under it. Reserving ends a seal. A holder that sees a reservation at all the
  others may open it too, so a starter that dies halfway blocks nothing.
- **`out` is set at most once a term by each replica.** So at most one pair ever agrees on it, and
  competing seals need no round of their own. A replica sets it only when its partner has just said
  that it doesn't hear the third either, which is for availability alone.
- **A replica is sealed** once it has pulled to the head of its partner's log with both at that
  fence. A restart through the seal adds one to `restarts`. The seal is trusted only within its
  term.
- **A member that finds itself out runs R4 as if it had started.** It has lost nothing, so fencing
  alone would do. One path is less code, and it stops a stale replica from answering until it knows
  what it missed.

Changes from the first plan, each as safe:

- Requests carry no fence and no epoch. Replicas pass both to each other at once, in the standing that
  heads every message. So a client can't forge a fence, and a client with an old map keeps working
  with whichever two members it still knows. The cost: if the fencer dies halfway *and* the two
  survivors can't reach each other, their votes don't combine although a client reaches both.
- A newcomer fences every holder that is not removed, not just two. Otherwise a cut-off leaver could
  stay sealed in the old epoch, and a member that comes back with an old disk could restart through
  it. It also makes the promotion's incarnation unnecessary: a newcomer votes only if the very process
  that finished the move sees the very next epoch, and runs R4 in every other case.
- The proof for a purge is each peer's cursor into our log, which it sends anyway. No tombstone is
  named in any message. Eras advance only while a tombstone waits, so an idle partition writes
  nothing.
- A copy that missed a purge is discarded only once its peers are known to cover it. Until then it
  counts as a bad disk. Discarding on first contact would destroy data before an operator had
  accepted its loss.
- Expiry uses the median of the three members' clocks. With each replica's own clock, one node that
  is a day ahead writes tombstones for every key with a shorter life, and repair spreads them.

## What it costs

While a member is out, its fence needs both others. If one of them dies before that, the two that
are up can't vote together until it is back or removed. Any seal has this cost: the dead one might
still believe in it. [After the fence, one is enough](bugs/death-as-the-third-returns.md).
