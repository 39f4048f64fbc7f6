# What the code assumes of others

The simulator replaces the sockets, the disk and the threads, so it can't test what we believe about
them. Each belief below was compared with the source or the manual named beside it.

Netty is at 4.2.21. Source was at hand for its `transport` module. The rest was read at commit
`0bb88a3e06` of the 4.2 branch (between 4.2.7 and 4.2.8), and in 4.2.21's bytecode where it says so.

## Netty

| Assumption | Where | Source | Verdict |
|---|---|---|---|
| A loop doesn't sleep while our own queue has tasks | `NettyLoop` | `SingleThreadIoEventLoop`: `canBlock` calls `hasTasks`, which we override | Holds |
| A task from another thread can't miss the wake-up | `NettyLoop` | `EpollIoHandler.run` announces its sleep, and then asks `canBlock` again | Holds |
| `afterRunningAllTasks` runs every turn, even with no Netty task | Our flushes | `SingleThreadEventExecutor.runAllTasks(long)` | Holds. It is a protected hook, so check it at each upgrade |
| A call that is queued without a wake-up runs when the gathering timer fires | `NettyLoop.submit` | `SingleThreadIoEventLoop.run` runs timers and then that hook in one turn | Holds |
| Waking a loop that has ended writes to no closed descriptor | Closing a client twice | `EpollIoHandler.wakeup` writes only to a loop that sleeps | Holds |
| A write reports its progress | `StallWatch` | `ChannelOutboundBuffer.progress` | Not under TLS, so `StallWatch` writes a reply in parts |
| With auto-read off, nothing more is read | `Doorway` | `AbstractEpollChannel.epollRdHupReady` reads to the end regardless, and closes unless half closure is on | **Wrong, fixed.** A command that came with the end of input was dropped unrun. One test met this by chance, and a new one meets it at once |
| A half-closed socket can still be written to | Redis replies | Bytecode of `DefaultEpollIoRegistration.submit`: no interest means `EPOLL_CTL_DEL`, yet the next interest is `EPOLL_CTL_MOD`, which fails with `ENOENT` | **Wrong, fixed** by `AlwaysPolled`. Replies were cut off once they filled the socket. Drop the class when `PipeliningTest` passes without it |
| A buffer is about as large as its contents | `BufferBudget` | `AbstractByteBufAllocator.calculateNewCapacity` doubles, and above 4 MiB adds 4 MiB | **Wrong, fixed.** The largest value took 8 MiB at each end |
| A socket that can't be opened shows as a failed connect | `DialledLink` | Seen in `DescriptorShortageTest`: the constructor throws | **Wrong, fixed.** The link never dialled again |

## MicroRaft 0.9 (its source jar)

| Assumption | Source | Verdict |
|---|---|---|
| A group of even size commits on half, so `TrueMajority` is needed | `RaftState.logReplicationQuorumSize` | Holds |
| A candidate counts its own vote, member or not | `RaftState.toCandidate` | Holds, so `MapLog` keeps a non-member from asking |
| A follower flushes as it appends, so holding messages until the save is enough | `AppendEntriesRequestHandler.appendLogEntries` | Holds |
| A leader counts itself only for what it has flushed | `RaftNodeImpl.findQuorumMatchIndex`, `FlushTask` | Holds. Our flush only starts the save, but the commit is shown to nobody before it ends |
| What the state machine throws is swallowed | `RaftNodeImpl.applyLogEntry` | Holds, so the new map is handed on outside that call. A bug in `MapDelta.applyTo` itself would only be logged |
| A log's entries after its snapshot, applied in order, give the map that it ends at | `RaftImage.lastMap` replays them as `MapLog` does, from our own copy of the log | Holds. Only the last change can be uncommitted, since a leader makes one proposal at a time |

## Sockets and control messages

| Assumption | Source | Verdict |
|---|---|---|
| Any user may choose Reno for a socket, with option 13 | Linux's `ip-sysctl` page on `tcp_allowed_congestion_control`, and `linux/tcp.h` | Holds by default |
| The kernel reports a round trip in microseconds | `tcp_get_info` in Linux's `net/ipv4/tcp.c` | Holds |
| A release ignores JSON fields that it doesn't know, so control messages can grow | Tried: nodes and `status` of fa83151 beside later nodes | Holds. A new constant of an enum would not be ignored, so none is added |

## Files

| Assumption | Source | Verdict |
|---|---|---|
| A direct write is not durable by itself | `open(2)` on `O_DIRECT`, as quoted by other projects | Holds. Every acknowledged write is followed by a sync |
| Syncing data alone covers a file's length | `fsync(2)` on `fdatasync` | Holds |
| A new name needs a sync of its folder | `fsync(2)` | Done for segments, the manifest, control files and new folders. Not for the `shards` file, which is only a default |
| `force` reaches the device | `FileChannel.force` in JDK 25 | Promised for local devices only, so not for NFS |
| Direct I/O needs an aligned offset, length and address | `FileChannelImpl` and `IOUtil` in JDK 25 check all three | Holds: buffers are 4 KiB-aligned, and a file system with larger blocks is used buffered |
| The folder's lock outlives its unused `FileLock` | `FileLockTable` in JDK 25 keeps it for the channel | Holds |
| `statx` gives the least that direct I/O can read, at offset 156 of 256 bytes | `statx(2)`: on ext4, f2fs and xfs since Linux 6.1. `offsetof`, and the call numbers of `statx` and `pread64` on both processors, from Linux's headers | All match. Where it says zero, 4 KiB is used |

Whether a device honours a flush, and writes a sector whole, can't be read anywhere. We assume both.

## Memory and threads

| Assumption | Source | Verdict |
|---|---|---|
| A buffer keeps its mapping alive, so an automatic arena can own it | `NativeMemorySegmentImpl.makeByteBuffer` in JDK 25 hands the segment to the buffer | Holds |
| A discarded slab can be used again without a new mapping | `madvise(2)`: private anonymous pages come back as zeros | Holds on Linux. Nothing relies on the zeros |
| One thread's priority can be lowered by its id, with no privilege | `getpriority(2)`: on Linux the nice value belongs to the thread | Holds, though the page warns that POSIX says otherwise. Only latency rests on it |
| A thread can ask for slices of 0.3 ms | `__setparam_fair` in Linux takes `sched_runtime` from 0.1 to 100 ms. The size, two offsets and both processors' call numbers in `ShortSlices`, from Linux's headers | All match |
| The launcher's compiler and collector flags exist and need no unlocking | `-XX:+PrintFlagsFinal` of Temurin 25 | All are product flags. What they do to compiled code was measured, not read. A JDK that drops one won't start the node |

## io_uring

| Assumption | Source | Verdict |
|---|---|---|
| The 13 field offsets, three sizes, the opcode, the flag and the map offset in `Ring` | `offsetof` and `sizeof`, compiled against `linux/io_uring.h` on x86-64 | All match |
| System call numbers and `O_DIRECT` on x86-64 and ARM64 | `asm/unistd_64.h`, `asm-generic/{unistd,fcntl}.h`, Linux's `arch/arm64/include/uapi/asm/fcntl.h` | All match. Any other processor is taken for ARM64, where `O_DIRECT` may differ |
| One mapping serves both queues | `io_uring_setup(2)`: since Linux 5.4 | Holds, since our flag needs a later kernel |
| A kernel without that flag refuses it, and threads read instead | `io_uring_setup(2)`: `EINVAL` | Holds |
| Completions never overflow | Only 256 are ever in flight, and the queue has at least that many entries (`io_uring_setup(2)`) | Holds |
| With `COOP_TASKRUN`, a loop asleep in epoll still hears of a completion | `linux/io_uring.h` says that only the interrupt of a running task is saved. Linux's `__set_notify_signal` wakes a sleeping one | Holds, as far as read: the path between the two was not traced |
| A short read means the end of the file | No source found that promises it | No longer assumed: see [bug-short-reads-and-renames.md](bugs/short-reads-and-renames.md) |

## The Redis protocol (Redis 7.0.15's source)

| Assumption | Source | Verdict |
|---|---|---|
| A slot is the CRC16 of the first non-empty `{tag}`, or of the key | `keyHashSlot` | Matches `Slots` |
| Limits of 64 KiB inline, 512 MiB for a string, and 16 KiB before signing in | `PROTO_INLINE_MAX_SIZE`, `proto-max-bulk-len`, `networking.c` | Match. Our 16 KiB is for the whole command, not for each string |
| An array of zero or negative length is ignored | `networking.c` | Matches |
| `POST` and `Host:` end a connection | The check for both words in `src/` | Same words |
| A refused command makes `EXEC` answer `EXECABORT` | `multi.c` | Matches |
| `TTL` rounds to the nearest second | `(ttl+500)/1000` | Matches |
| The two bytes after a string are its line end | `networking.c` skips them unseen | We are stricter, and close the connection |
