# A pipeline of `EVAL_RO` ignored its connection's window

**Found by** an independent tester (a model) of the Redis port.

**How it showed.** Of 500 pipelined scripts on a value of 4 MB, two thirds or more were refused, and so were a few reads of another client.

**Cause.** The call fetched the whole value, but took no room for it. Nor was the value counted on its way between two loops.

**Fix.** It reserves and holds room as a `GET` does, and reads again later if it finds none. `KeyRouter` bounds both kinds of read with the same code.

**Test.** `CollectionReadsTest.scriptsThatOnlyReadHoldNoMoreValuesThanFitInTheWindow`.

**Cost.** Those that find no room run one after another.
