# A node gave up its folder's lock as it started

**Found by** two independent testers (models), on real processes. Release 0.5.0 has it.

**How it showed.** After a restart before `init`, or a start from a copy, a second process could open the folder. That cost up to 9,227 of 23,550 acknowledged writes.
`node hand-over` accepted such a node while it served, and the move lost all later writes. `node adopt --force` was accepted too, and `down` took the node for stopped.

**Cause.** Java's lock is a POSIX one, which ends when the process closes any descriptor of the file. The sync of a copied folder knew that, and skipped the name `lock`. But it followed the link `owner`, which leads there. The work for 0.6.0 had stopped making that link, but still followed one that 0.5.0 had left.

**Fix.** `OpenFileLock` takes an open file description lock, which only its own descriptor can end. The kernel sets it against POSIX locks, so it holds against 0.5.0 both ways.
A node of 0.5.0 that has lost its lock still has the file open for writing. The kernel then refuses a read lease, which is how a start, a hand-over, an adoption and `down` find it.

| Option | Verdict |
|---|---|
| Don't follow links | Mends one way of losing the lock. Any later code that reads the folder would bring it back |
| `flock` beside the POSIX lock | 0.5.0 sees only the POSIX lock, which could still be lost |
| Search `/proc` for an old node's descriptor | Misses another container |

**The other locks.** A partial backup had a POSIX lock, and kept a descriptor open so as not to lose it. It now takes the same lock as a folder.
`down` asked by taking the lock for a moment, in which a node could not start, and now only asks. `up`, `certs` and `user` take an `flock`, which was sound.

**Tests.** `FolderOwnerTest`, and `ChainTest.aSecondRunIsRefusedThoughTheFirstHasClosedAnotherDescriptorOfItsFile`.

**Cost.** None in speed. A program that has `lock` open for writing keeps a node from starting.
The lease needs the file's owner or root, and a local file system. Elsewhere a node of 0.5.0 that has lost its lock is still not seen.
