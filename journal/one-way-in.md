# One check for every item that a replica takes

## The problem

A conditional write ranks just above its base, and so below a failed plain write that it did not see. It may go on only once no voter holds that write or can be sent it.
A sealed pair decides that without the third member. So the third must never get a version that only one of the pair holds.

That rule was added to [relief, and then to healing](bugs/full-node-keeps-failed-write.md), a copy for each. An independent tester (a model) then found a third way in, on real processes.
A read asked the third member to repair a key, and it fetched a failed write from one of the pair. In four runs that later undid 6 to 33 of about 60 acknowledged writes, deletes among them.

Eight places called the store's put methods, directly or through two helpers, and each had its own idea of what to check first.

## Options

| Option | Verdict |
|---|---|
| Ignore the answer in `WriteBacks` too | One line, and the tester's script passed. It leaves the next caller to remember |
| A replica that is sealed out takes nothing | A full one would stay full, and a damaged one damaged |
| One check, which callers are asked to use | Nothing stops a direct put |
| **The put methods leave `Store`, and only `Ingest` is given them** | Built. A caller must name the item's source, and the compiler demands a rule for each kind |

`Ingest` refuses by default. Relief and healing call `corroborate` first, which asks the source's partner. A read repair does not, since a replica that has just heard that it is out casts no vote.

## Two more ways in

Writing the rules side by side showed two gaps. Each has a scenario that fails on the old rule. Both check the rule, and not the harm.

- **The pair's answers were combined across a rebuild.** The third fetched a failed write from A. A lost its disk and was rebuilt. B then held a later failed write, and so answered that it had passed the first.
  Once B had lost its disk too, nobody else had either. The two answers must now show one fence.
- **A commit was taken under any fence.** A round that only closes a record commits the newest item that its promises showed, which may be a failed write. A commit now names the fence of its promises, as a store
  names that of its reservation. A chosen result could be let through, but one rule is simpler, and a round that meets a new fence starts again anyway.

Records need no second copy. Ballots order them, and a later round outranks one that only the third holds.

## The seeds

They had never found the bug: it takes a seal, a write on one node, a read with a late reply, a crash and a wipe, in that order. `OutsiderFaults` now plays that chain among the other faults, in about a sixth of the conditional seeds.
With the old rule put back in `WriteBacks`, at least 7 of the 600 seeds from 42,000,000 were not linearizable.

My first scenario lost the repair request to B, and expected the reader to turn to the third. It does so only when B's *value* is late.

## Cost

Eight bytes in a commit. A store looks the key up a second time only if it would otherwise be refused, as before.
