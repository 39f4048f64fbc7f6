# `node adopt` took the copy from a move that had been called off

**Found by** an independent tester (a model), from a lead that came from reading. Release 0.4.0 has it.

**How it showed.** Three nodes were handed over and copied, and the move was called off. It was later made with the same commands, and `cp` put each new copy inside the old one. `adopt` took the old ones without `--force`.
`status` was healthy, with 700 writes gone and 300 deleted keys back.

**Cause.** The mark was an empty file, so any copy that had one could be adopted for ever. When all nodes move at once, no peer knows better.

**Fix.** The mark lists a checksum of each file. `hand-over` prints a digest of the mark, the *ticket*. `adopt` needs it, and checks both the ticket and the files. That also refuses a copy that was cut short.

| Option | Verdict |
|---|---|
| Checksums alone, or an optional ticket | An old copy agrees with its own mark. Only something that comes from the original by another way can show its age |
| A random ticket alone | Misses a copy over the old one that stopped after the mark. A lost ticket could not be printed again |
| Let a mark expire | Two moves can be minutes apart |

**Tests.** In `FolderMoveTest`, `theCopyFromAMoveThatWasCalledOffIsRefused` and `soItIsUntilEveryFileIsCopiedOverIt`. `HandOverIT` uses the commands.

**Cost.** Each of the two commands reads the whole folder once, while the node is down. Scripts must pass the ticket on.
