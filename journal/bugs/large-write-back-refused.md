# A read failed that had to copy a large value to a full disk (partly open)

**Found by** a developer (a model), while fixing [full disks](full-disk-stops-deletes.md).

**How it showed.** One replica held a newer value of over 128 KiB than another, and the third was out of reach. The read had to write it back, and the full disk refused, though it had room for many such values.

**Cause.** The log refuses a large value while the free space is under twice the reserve, since every later change would wait if no file could be had for it. Values that are written ahead hold nothing up, but that way was closed on a nearly full disk.

**Fix.** A write-back, or a step that ends an open round, writes its value ahead. It takes a blank file that deletes and cleaning can spare, or else free space beyond what an image needs. A disk that the store itself has filled has such room.

**Test.** `FullDiskScenariosTest.aReadWritesBackALargeValueToDisksThatAreTooFullToLogIt`. The end of a round with a large value has no test of its own.

**Cost.** A write-back of 32 KiB or more takes one more sync, as a client's write of that size does.

## What is left

If no spare file and no free space can hold the value, the read fails until the third replica answers or there is room. `aReadOfALargeValueThatOneFullDiskAloneHoldsIsAnswered` is expected to fail.

No fix is possible. A holds the newer value, B the older, and C is out of reach. A and B can't tell these two cases apart:

1. C has the newer value too, and the write was acknowledged. The older value is then a wrong answer.
2. A alone has it. If the read returns it and A's disk is then lost, as one disk may be, later reads go back to the older value or fail for good.

So the value must be on a second disk before the read ends, and B has no room for it.

| Cure | Why not |
|---|---|
| Store only the version on the full disk | Losing the one disk with the value would then lose something that was read |
| Keep a blank file for the largest value | It serves one such read, and any number of keys may need one |
