# An indented PEM file was refused

**Found by** an independent tester (a model).

**How it showed.** A certificate or a key that had been pasted with its indentation, as from a YAML file, was refused.

**Cause.** The parsers want a block's first and last lines at the margin. Nodes and clients had since come to strip each line, but `certs` read its authority in another way.

**Fix.** Both use `TextFiles.stripLines`. It costs nothing.

**Test.** `EditedFilesTest.certificatesAndKeysMayBeIndented`.
