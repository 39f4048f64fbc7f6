# Checking histories over several keys

**One search, in `testkit`'s package `order`, checks strict serializability for the simulator and the fault tests.** It replaced their two searches for conditional writes on one key.
It agrees with brute force on 20,000 random histories of three keys, and on the 50,000 of one key that the fault tests had. A history of 100,000 requests on four linked keys, about eight at a time, takes under 4 s.
600 seeds with `--conditional`, and a record of 197,000 operations on real processes, passed under it.

A caller says only what a request finds and leaves. So `RENAME`, or a script that moves a value between keys, needs no change to the search.

## Cuts

A cut is not a transaction of reads. A replica may hold a later plain write of one key and lack an earlier one of another, and still hold only whole transactions.
So a cut's reads take their places one by one, and no transaction may come between two of them if it changes both keys.

## What lost

These were judged by reasoning, and not built.

- **Keeping every state while walking through time,** as the fault tests did, multiplies the states of linked keys at every step. Depth first pays that only where it must go back.
- **Cycles in a graph of dependencies,** as in Elle, need a load whose values show their own order, such as appends. Our loads have deletes, expiry and blind writes.
- **Folding in the two searches for plain writes** would lose their shortcuts for unique values, which let 30 writes of a key overlap. They stay, for keys that have only those.

## A wrong guess

The long history made the search give up after 71,000 requests. I blamed its first, narrow pass, which had to fail over the whole history before a wider one began, and made it widen in place.
That changed nothing. The cause was failed reads: no write ever rules one out, so 500 had piled up, and each was tried at every step. They are now left out. Widening in place stayed, with no gain measured.

## Limits

The work is exponential in the writes that overlap on linked keys, so a load should link a handful. After 2,000,000 states without progress the check fails, and says that it gave up.
