# A full disk stopped deletes and reads

Independent testers (models) of the disks and of the core found six cases on real processes.

| How it showed | Cause |
|---|---|
| Deleting 1 KB values blocked the logs | Cleaning and runs used up the three blank files, or the log waited for the last one with nothing to flush |
| Deleting 16-byte values did so within thousands of keys | Runs grew, and a merge needed one file for every key |
| One 4 MiB value stopped all cleaning | The only round waited for a file that could not be made |
| On btrfs no delete passed | An overwrite needs new blocks there |
| Overwritten keys could not be read | The write-back was a value, and was refused |
| Keys with a pin could not be read or deleted | So were the steps that end the round |

A lead from reading also proved true: tiny values were cleaned for ever on a nearly full disk, since each cold write ends in padding that looked like garbage.

## The fix

The reserve was a number, which another program could take. It is now files, made ahead of need, with one rule: they can always take an image of every entry.
An image may span any number of them, and may stand in for a flush. It frees every older run and every log file without a live value, so what deletes use up
always comes back. [formats.md](../../docs/internals/formats.md) lists who may take what.

A file that is deleted when room is needed would have been simpler, but whatever filled the disk may take that room first.

Only a replica that holds an open record draws on the reserve for a round. If every step could, new rounds from a proposer with room would use it up.

## Attempts that failed

- Four working files. On a full disk the image and the last small run come to hold two, which left none for write-backs.
- Counting the reserve among the surplus files. A steady load then deleted the files that it was about to need.

## Tests

`EmptyingTest` fills disks with seeded mixes of sizes and deletes nine keys in ten, across power cuts. `FullDiskScenariosTest` has the write-back and the pin.
`BtrfsTest` mounts a real btrfs, where it may.
`EmptyingTest.aFullDiskThatCopiesOnWrite` is expected to fail. Its simulated disk needs free room for an overwrite, and another program takes whatever the store frees.

## Cost

A shard holds about 1.75 times the size of its keys' entries and six segments in blank files, where it held three segments, and writes them again after each start.
It counts as full two segments sooner. Speed was not measured. Runs may now share a sequence number with the one that they continue, which 0.2.0 must not open.

## What is left

- A write-back or a round's end can [still be refused](large-write-back-refused.md) for lack of room.
- File systems that always copy on write take no write when full.

[More cases](full-disk-jams-again.md) were found in this fix.
