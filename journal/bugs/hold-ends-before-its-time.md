# A named consumer's deletes were purged before it was `--keep` behind

**Found by** an independent tester (a model) of the change feed.

**How it showed.** A consumer with `--keep 360s` came back after 345 s, and had to list every partition again.

**Cause.** A node saves a consumer's time only once it has moved by an eighth of `--keep`, or ten minutes. The hold's end counted from that saved time.

**Fix.** The saved hold is longer by that slack, so it can only end late. Its format is the same.

**Test.** `HoldScenariosTest.deletesAreKeptForTheWholeTimeAfterTheLastReport`.

**Cost.** A dead consumer holds deletes back for up to that much longer.
