# Idle Redis connections kept up to 384 KiB each

**Found by** an independent tester (a model) of the fixes for floods.

**How it showed.** 2,009 connections had each once sent a write and a command of 12,000 keys, and were idle. Under [a hard limit](heap-passes-its-allowance.md) of 836 MiB, the node ended with `OutOfMemoryError`. The manual allows a connection 8 KiB.

**Cause.** The table that orders a connection's commands by slot grew with its widest command, and never shrank.

**Fix.** A table that has held over 128 slots is replaced once it is empty.

**Test.** `SlotOrderTest`, which fails without the fix.

**Cost.** A deep pipeline grows its table again after each pause.
