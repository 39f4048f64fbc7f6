# Large collections get errors that no stated limit explains (open)

**Found by** an independent tester (a model), in plain use. Nothing is lost, and no answer is wrong. No fix has been tried.

| How it shows | Cause, by reading |
|---|---|
| A hash of three fields of 300 KB takes no fourth | `Paging.isWorthPages` wants four rows, so it stays one array, which holds 1 MiB |
| Among fields of 600 KB, some names can never be added | There are never more pages than rows. Several large rows share a page, which then passes what one change may log |
| A script, `COPY` or `HSCAN` fails on a small collection that once had over 10 MB | A change merges only a few pages, so it keeps more than can be read at once |
| On a hash of over 1 MiB, `HGET` fails beside `TTL` in a transaction, and so do nine `HGET`s | One command that is not a query makes it a read of the whole value. More than eight make it a request on several keys |
| A watched read of a collection of over 256 KB ends other clients' watches | `Change.decide` hands it to the home, which gives the key a new version |
| A small write gets "over the limit on work" beside another client's huge one | The home reads one set of pages for its whole batch, and none if they are too many |

**Tests.** `FalseLimitsTest` has one for each row, and two for the fourth. All are expected to fail. They send Redis commands to a simulated cluster.

The `COPY` of a trimmed sorted set succeeds if the set once had 45,000 members, and not 60,000. Its error [now comes at once](copy-of-a-trimmed-collection-gets-no-answer.md).
