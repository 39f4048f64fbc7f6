# Lua scripts inside the round, in a child process

**Problem.** About ten common libraries failed only for want of `EVAL` on one key. redis-py took its lock and could not release it.

## Where a script runs

| Option | Verdict |
|---|---|
| Read under a watch, run at the Redis port, write if unchanged, and retry | The first plan. Not built: one server wins each round, so with 60 a caller waits 60 rounds on average, and a key that also takes `INCR` or `GEOADD` all the time starves its scripts. On 0.3.0 such a loop made 10 to 22 updates a second |
| The same, guarded by the replies that the script saw | Not built. It spares unrelated fields, but a counter's reply always differs |
| **A command of the conditional request, run at the proposer** | Chosen. Receipts, confirmation, shared rounds, `MULTI` and the cluster version all apply unchanged. One key took 10,600 scripts a second from 300 callers through three nodes, the slowest in 55 ms, against 16,600 `INCR`s |

The planner stays free of side effects: it returns a plan that says "run this, then ask me again".

The coordinator first tries the script on its read. That costs a write 1.7 ms more than `INCR` in all. In return a failed attempt at a lock costs no sync and gives the key no new version, and a runaway script usually never reaches a round.

## What runs it

| Option | Verdict |
|---|---|
| LuaJ | It differed from Redis on 4 of 7 probes, number formats among them |
| LuaJava in the node | A hook can't stop `string.rep` or a pattern, and a deep pattern overruns the C stack |
| LuaJava's Java API in a child | Version 4.0.2 can't push a binary string, unpacks itself into `/tmp`, and gives Lua a bridge to Java |
| **Its build of Lua 5.1, called through the C API in a child JVM** | Chosen. The child takes 42 MiB of its own, and 0.7 CPU seconds to start |

The child starts with the server. Started on demand, it would spend half of a command's 1.5 s just after each restart.
A hook stops most scripts and spares the process. Behind it stand `setitimer` and `setrlimit`, so the server needs no watchdog.

## Long replies

A command that may return a value sets 1 MiB aside, which allows a loop 20 at once. That would cap scripts at a few thousand a second. So each is given 16 KiB. If its reply is longer, its whole request is left unapplied, and it runs again with room.

## What failed

- **One silent coordinator starved all scripts of a key.** When a request was not confirmed, the round ran every script again. A long reply that then differed had not been shown to its coordinator, so it was left out too. In a scenario, 4 of 20 calls succeeded within a minute. Now only the scripts behind the gap run again.
- **A long reply deleted its key.** If it outgrew its room only at the proposer, the refusal took the key's content from an answer, which has no value once it has crossed the pipe. The first fault run found it, once in 25,000 calls. 1,700 seeds had not, since the simulator's replies always fitted. I first suspected the returning node, and the large values' path. A race aimed at it went wrong 116 times in 3,031 with a script, and never in 3,058 without. The planner now checks that a result has its value.
- **A refused script left half a transaction applied.** It now takes its transaction with it.
- **A script could find a key that it had just expired,** if the fixed time had come by one clock and not yet by a slower one. Other commands read again until both agree. A script that takes the time from `TIME` would do so for ever, so it is refused instead. That costs a script which expires its key at exactly `TIME`: it must use `DEL`.
- **That fix let a refused script keep its writes,** when `PTTL` was what lacked the time. A tester found it within minutes, and also that `EVAL_RO` went by its server's clock if its key had no expiry. Both now have tests in `ScriptsTest`.
- **A tail call erases the caller's frame** if the callee is in Lua, so `return redis.call(...)` would lose its line number. The libraries' functions are therefore fronted by coroutines, which are C functions.
- **With no right to open files,** the JDK could not read its own settings for SHA-1. The child now uses that before it gives the right up.

## Valkey's tests

Of `unit/scripting` in 9.1.0, in its `EVAL` form, 87 passed, 41 failed and 27 were skipped by their tags.
Of the failures, 23 use lists, streams, other missing commands, or keys that are several or undeclared. 16 need `CONFIG SET`, `ACL` or a field of `INFO`. Two pass the 250 ms.
One of the 23 also passes 8,001 arguments to `redis.call`, and we take at most about 8,000.

## Figures of release 0.4.0

Three nodes and `valkey-benchmark` shared eight cores of an EPYC VM and a busy disk, in one run. The scripts read a number and wrote it back, or called `HINCRBY`.

| Case | Plain command | Script |
|---|---|---|
| Read a small value, one caller, median | 0.2 ms | 0.9 ms |
| Count in a small value, one caller, median | 3.7 ms | 5.4 ms |
| Count in a hash of 880 KB, one caller, median | 21 ms | 40 ms |
| Count in random keys, 150 callers | 5,600 a second | 3,600 a second |
| Count in one key, 300 callers through three nodes | 16,600 a second, p99 34 ms | 10,600 a second, p99 44 ms |

## Next

A script that nearly always writes could skip its trial, as `INCR` skips its read. Its text travels with every call, and could go by digest. A large value crosses a pipe four times, which doubles the time for 880 KB.
