# A power cut during a rename could lose a control file

**Found by** a reviewer (a model), by reading. It was first listed as an assumption. The simulated disk showed it once it had been taught the fault.

**How it showed.** Without a journal, a power cut can leave a renamed file under neither name.

| Renamed | What followed |
|---|---|
| Control files and the spare map | The file was missing, and peers had to replace it. But nodes save a change of the map or the role at the same moment, so one cut could take every copy |
| A blank log file, or a run that is no longer listed | Nothing. The manifest lists the new name only once that is durable |
| `origin` | The folder counted as vouched for, even if it was a copy that had yet to catch up |

**Fix.** Control files are never renamed. Each has a copy in each half, which are overwritten in turn (`Halves`), as two of them already were on a full disk. A file grows while its first copy stands still.
That is no new format: every release reads the first copy, and ignores what follows. A folder that loses its `origin` now [counts as a copy](ledger-without-origin.md), and keeps its data.

Moving the old file aside first was rejected: putting it back after a cut is another rename.

**Tests.** `SavedFileTest.noPowerCutLosesItThoughARenameMayLoseBothNames`, `ReservedFileTest.noPowerCutOrErrorLosesAFinishedSave` and `BlackOutTest` failed without the fix. Every simulated power cut can now lose both names.

**Cost.** The small control files are twice as long, and none shrinks. Of `members`, `role` and `version`, 0.4.0 reads only the first copy. So a node that goes back straight after a power cut in such a save replaces that file from its peers.
