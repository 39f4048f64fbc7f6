# `import` took unknown for safe, and let one problem hide another

**Verdict.** A figure that the source lacks now fails the import, and the error names every problem. It costs no command for each key.

**Found by** two testers (models), on real processes.

**How it showed.** Beside a writer, an import from Kvrocks exited with 0, and 291 of 3,000 keys were stale. One hash then stopped it.
From a Redis with one oversized set, it named only that set, while 200 of 200 other keys were stale.

**Cause.** A field that `INFO` lacked was an empty text or zero, and two empty texts were equal. Kvrocks puts `ERR Invalid argument:` before `WRONGTYPE`. The checks at the end were one chain of `else if`.

**Fix.** `RedisInfo` gives every field as an `Optional`, so each caller must say what unknown means. An unknown count of changes, process id or role needs `--allow-writes`. An unknown count of evictions needs `--allow-evictions`, unless the source says that it can't evict.
A source with an unknown limit of memory is read 256 KiB at a time. One that doesn't say whether it is a cluster is asked for its slots. The problems are collected in a list, also when the pass ends early.

**Dropped,** on paper. Asking each key's type before its length would add a seventh command for each string, and a key can still change its type in between.
Knowing each imitation's own counters would claim what nobody has run.

**Tests.** In `ImportIT`, both seen failing: `aSourceThatShowsNoCountersIsNotTakenForAnIdleOne`, through a proxy that answers as Kvrocks does, and `aKeyThatIsTooLargeDoesNotHideThatTheSourceWasWritten`.

**Cost.** An import from an idle Kvrocks now needs both options.
