# One unreadable key stopped its partition's feed

**Found by** the feed's author (a model), who gave it as a limit.

**Cause.** One failed read failed the whole pass, and the next began at the same place.

**Fix.** After five failed passes, a pass may go on without up to eight keys. Its events are given, but its progress stays in memory, and each later pass reads those keys again. The cursor moves once all are read. Any failed pass goes back to the cursor.

**Dropped,** on paper: to keep those keys in the cursor. That is a new format, and the partition still could not count as caught up.

**Test.** `LargeValueFeedScenariosTest.aKeyThatCannotBeReadHoldsUpOnlyTheCursor`.

**Cost.** Each such pass waits for its failing reads, for up to a minute each. A backup still gives up, since it would lack the key.
