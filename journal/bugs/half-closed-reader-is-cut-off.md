# A client that had ended its output was cut off after 30 s

**Found by** an independent tester (a model) of the Redis port.

**How it showed.** A client sent an `MGET` of 20 MB, ended its output and read at 400 KB/s. It got an end of file after 16 MB. So did one that sent `QUIT`, or paused for 35 s.

**Cause.** A connection with no more input was closed unless a whole batch of replies left within 30 s, and one batch can have 32 MiB.

**Fix.** That timer now holds only for a client that has not signed in. Any other is under the usual rules: it is closed if its machine is silent, or if it stalls while others wait for its memory.
Resetting the timer with each slice would have left the paused reader cut off.

**Test.** `EndedInputTest`.

**Cost.** A client that ends its output and never reads keeps its place, as an idle one does.
