# `import` misses the zeros that a failed `BITFIELD` adds (open)

**Found by** an independent tester (a model), as the only two misses among 67 forms of write, on Redis 7.0 and Valkey 9.1.

**How it shows.** `BITFIELD k OVERFLOW FAIL INCRBY ...` that overflows still makes the key, or pads it with zeros. The cutover succeeds, with the key absent or short. `--verify` names it.

**Cause.** Redis sends no notice of a change for it.

No fix has been tried. One would be to compare all keys at the cutover if Redis's count of `BITFIELD`s has risen, which would lengthen the writers' pause to a whole scan.

**Test.** `MigrationIT.aKeyThatAFailedBitfieldMakesIsFollowed`, which is expected to fail.
