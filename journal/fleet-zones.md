# Sixty machines through a lost zone and an upgrade

## The question, written before the machines were borrowed

At 1,000,000 reads and 200,000 writes a second on 60 nodes, through the loss of a zone, a rebuild and a rolling upgrade, **does no request fail, and does read p99 stay within 1.25 times the bare echo's?**
And if there is a load at which the echo meets the objective, does the store?

One machine can't say. It has too few cores for this load, and loopback never queues, so a client's pacing and its limits never act there.
[Six machines could not either](fleet-crowd.md): a client of six nodes has too few links to be paced.

The plan:

- Sixty nodes of four cores in three zones, with the caps and the 120 million Zipf keys of the last run, so that the two compare. Every answer is checked, and every key is read back.
- Sixty generators with four clients each. All of the last run's failures were on two generators whose hosts withheld their cores. So we borrow 64, time a loop on each before any load, and use the quickest 60.
  The quickest write the most popular keys. The nodes' machines are taken as they come.
- The echo runs before and after, on the same machines. The ratio is of p99s merged over all generators, window by window against the echo's median window.
