# A comment or a variable became part of the data folder's name

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With `data = /x ; comment`, `data = $HOME/x` or a path in curly quotes, a node made a new folder of that very name, and looked wiped.

**Cause.** Any text is a legal path.

**Fix.** A data folder with quotes, `$`, `#`, `;` or ` //` in it is refused unless it exists, so folders that already have such names still open.

**Test.** `NodeConfigTest.aPathThatLooksMistypedMustExist`, which fails without the fix.

**Cost.** A new folder with such a name must be created by hand.
