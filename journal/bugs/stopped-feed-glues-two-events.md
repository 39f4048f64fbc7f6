# `changes` was stopped in mid-line, and the next run's first event was lost in that line

**Found by** an independent tester (a model), on real processes. Release 0.5.0 has it.

**How it showed.** SIGTERM came while a value of 4 MB was printed to a file. The next run joined its first event to the half line, and the cursor passed it. With values of 1 KB, 18 of 55 stops left half a line.

**Cause.** The output was flushed whenever its buffer was full, nothing waited for a line's end, and a run never looked at what it appended to.

**Fix.** `FeedOutput` writes whole lines, in pieces that a pipe takes whole, and a signal waits for the line under way. SIGKILL, a full disk or a reader's death can still tear one, so each run guards its first line.
It ends a file's torn line. A pipe can't be looked at, so the first line comes twice there unless the last run ended by itself, which a marker beside the cursor shows.

| Option | Verdict |
|---|---|
| Cut the torn line off the file | Changes bytes that a reader may have taken, and that may be another program's |
| Always begin with a line break | Gives every reader an empty line, which is not JSON. A repeat is within the feed's promise |
| Delete the marker at SIGTERM too | The same signal often ends a `tee` behind it, in mid-line |

**Tests.** `FeedOutputTest`.

**Cost.** One repeated line after a stop, unless the output is a file. A stop takes up to 5 s if the reader has stalled. Readers must skip a line that is not JSON.
