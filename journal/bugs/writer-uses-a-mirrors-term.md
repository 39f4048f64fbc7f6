# A user with the right to write could write to a standby

**Found by** a model that read the code, and then shown in the simulator.

**Cause.** Claiming a term takes an admin, but any reader can see the term, and writing under it took only the right to write.

**Fix.** A request under a term has only a reader's rights, unless it comes from an admin (`MirrorLink`).

**Test.** `RoleChangeScenariosTest.aTermIsOfNoUseWithoutAnAdminsRights`.

**Cost.** None. A mirror always needed an admin's rights to start.
