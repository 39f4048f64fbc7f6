# Where conditional writes keep their records

## The problem

Each key of a conditional write has a Paxos record. It must be as durable as an item, in order with the key's item in a crash, and catch-up must list and copy it.
Reads, scans, counts and backups must never see it. Versions also need a step of 64 bits. Neither may cost anything for keys that have none.

## Options for the record

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A field of the key's index entry | Changing a record would have to give the item a new sequence number, or entries would need two. Listings, runs, moves and cleaning would each learn a second kind of value |
| A key with a reserved prefix | Any byte string is a user's key, so all keys would need escaping, and a key of 1,024 bytes has no room. Every scan and count would filter, and one that forgot would show a record |
| A second store for each shard | Two logs: twice the syncs, and a crash keeps no common prefix |
| **A hidden partition beside each partition** | Nothing sees it unless it asks by number. It shares the log, the sequence, the cache and cleaning |

The partition's number needed a fifteenth bit, and an entry's head had none to spare. Taking it from the sequence number would have halved a store's life. It went into the entry's *shape*, which its page knows,
so it costs no byte. A Drop covers both partitions in one change, since a crash between two would leave records without their items.

## The step

The index already kept a step above 1 in a wide entry, and the log wrote it as a varint, so only the types changed. On the wire a step below 255 now takes one byte where it took four, and any other nine.

## A new format version

The bytes of other keys are unchanged. But an older release would take a record for damage, and cut a long step short, so this is format 3. Folders of formats 1 and 2 need no rewriting.

Counts of keys for each partition were not put in the manifest, though a restart could size its tables by them. They would add up to 12 KiB to a file that has 4 KiB of slack for a full disk,
and the first opening after an upgrade must save it. It holds their mean instead, in four bytes.

Starting 42765c5 on a new folder showed a second change of format that had no version. Its control files had lost a field, and it stopped with a JSON error. They now carry version 2, which it refuses by name.

## A test for the ring

The kernel may decline a direct read with EAGAIN, which is no error of the disk's. That needs full queues, which a test can't arrange, so `RingTest` plays the kernel's side of the ring.
