# Redisson took locks that it could not release

**Found by** the developer (a model) of scripts, who listed it as a limit.

**How it showed.** `RLock.tryLock` succeeded, and `unlock` failed.

**Cause.** Four of its locks are taken by a script on one key, and released by one on several.

**Fix.** Those four scripts are refused, by their digests (`KnownScripts`). Redisson does not name itself to the server, so the text is all there is to go by.

**Test.** `ScriptLibrariesTest` tries seven kinds of lock with the real library. Each must fail, and leave no key.

**Cost.** A program that copied such a script byte for byte is refused too, and is told to add a comment to it. So is one that takes such a lock with a lease and never releases it. A release of Redisson with other texts is not recognised.
