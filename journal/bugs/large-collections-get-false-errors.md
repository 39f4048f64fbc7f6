# Large collections get errors that no stated limit explains (two left open)

**Found by** an independent tester (a model), in plain use. Nothing was lost, and no answer was wrong. None of it was released.

| How it showed | Cause | Fix |
|---|---|---|
| A hash of three fields of 300 KB took no fourth | `Paging.isWorthPages` wants four rows, so it stayed one array, which holds 1 MiB | An array goes into pages once it and the commands together pass 256 KB, whatever its rows |
| On a hash of over 1 MiB, `HGET` failed beside `TTL` in a transaction, and so did nine `HGET`s | One command that is not a query made it a read of the whole value. More than eight made it a request on several keys | The replica runs the commands on members, and the coordinator the rest (`Queries`) |
| A watched read of a collection of over 256 KB ended other clients' watches | `Change.decide` handed it to the home, which gives the key a new version | Only writes are handed over for their size. Past 1 MiB it is a query |
| A small write got "over the limit on work" beside another client's huge one | The home read one set of pages for its whole batch, and none if they were too many | It then takes the first request alone |
| A script, `COPY` or `HSCAN` failed on a small collection that once had over 10 MB | A change merged only four pages, so it kept more than can be read at once | A change merges half of the spare pages, up to 2,048 |

**Cost.** A watched read of over 1 MiB, or one of over eight members, takes a second round trip, since the first finds out the size. The writes that follow a large removal read up to 4,096 more pages, and log up to 2 MiB.

## Still open

**Among fields of 600 KB, some names can never be added.** There are never more pages than rows. Several large rows share a page, which then passes what one change may log.
No fix was built. More pages only make that rarer, since names fall by their hashes, and each split rewrites a large row. A cure needs a page that spans several records, which is a new format.

**Merging can still fall behind.** Sets of 60,000 members of 200 bytes, and 90,000 of 500, can now be copied after they are trimmed a thousand at a time. One of 40,000 members of 1,000 bytes can't.
It has a page for each row, and none is spare until two thirds of the rows are gone. Counting the spare pages by rows would start sooner, but the pages to read are chosen before the head is. That has not been tried.

While that set was filled, a `ZADD` of 1,000 such members passed the limit on changed pages, before and after these fixes. The manual now names that limit in bytes too.

**Tests.** `FalseLimitsTest` sends Redis commands to a simulated cluster. Its tests of the first table were expected failures, and two still are. The error of a `COPY` [comes at once](copy-of-a-trimmed-collection-gets-no-answer.md).
