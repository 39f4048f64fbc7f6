# Where the time goes at full size

**Verdict.** On 60 nodes the store mostly waits. A node's loop sleeps a third of the time, and its disk has 63% of its bandwidth to spare. A typical read takes 1.2 times a bare echo's time, which the machines' network sets.
What is ours to mend is how the parts coordinate:

1. **Clients refuse what the nodes could serve.** 92% of all failures were a client's own refusals.
2. **A restarted node takes 22 times the least time to be whole.**
3. **A fill writes 2.3 bytes for each byte of data.**

No answer was wrong, and all 120 million keys were read back.

## The question, written before the machines were borrowed

On 60 nodes with 120 million keys, at 1,000,000 reads and 200,000 writes a second and beyond: how far is each phase from the least time that the hardware needs, what do the machines do meanwhile, and why are the last ones last?
One machine has too few cores for this load, and earlier fleets did not record their threads' time.

## Method

This is one run of a2a61f9c, at the brief's full size and with [the fleet's set-up](fleet-past-figures.md#sixty-machines-with-release-040): 60 nodes with one shard each, and 60 generators with four clients each, all on shared VMs of four cores.
Each node was capped at 60 MiB/s, 10,000 IOPS and 1 Gbit/s. Their network is a tunnel that costs CPU for each packet, and the processors' speeds differ twofold.

`bench/thread-sample.sh` gave each thread's time, `bench/fleet-sample.sh` the disks and the time that hosts withheld, and the nodes' metrics the rest.
The *loop* is the one thread that serves a node's requests. Its time in the kernel is nearly all sending and receiving. It never waits for the disk itself, so the disk has its own column.
Shares are means over the machines, until 90% of them had finished.

## The table

| Phase | Took | Limit, and how it is counted | Half, 90%, last | The loop: computing, sending, waiting for a core, asleep | Disk | Why the last were last |
|---|---|---|---|---|---|---|
| Fill | 311 s | 101 s: 6.4 GB a node at 60 MiB/s | 276, 289, 311 s | 28, 10, 8, 54%. It waits for the disk, and for the slowest nodes | **50 of 60 MiB/s,** for 21 of data | Slower machines. The last generator's host withheld 1.3 cores, against a mean of 0.3 |
| Reads in calm, 1,200,000 ops/s | Typical 21 to 26 ms | 18 to 20 ms: a bare echo at that rate | Slowest 1%: 127 to 287 ms. The echo's was 408 to 823 | 25, 23, 20, 32%. It waits for requests | 22 MiB/s, and 940 reads a second of 0.3 ms | Slower machines. Three generators, short of 0.7 to 0.9 cores, had 83% of calm's 309,833 failures |
| Reads with a zone dead for 60 s | Typical 29 to 51 ms | The same | Slowest 1%: 283 ms at best. **1,022,099 operations failed** | 32, 26, 23, 19% | 20 MiB/s, and 2,500 reads of 0.5 ms | Clients' refusals, at nearly every generator. Nodes refused no read, and 25 writes a second each |
| The zone returns, and votes | 44 s | About 3 s: a JVM's start. Loading the index was not timed apart | 34, 40, 44 s | 36, 18, 21, 25%, and compilers take 0.4 cores | 24 MiB/s | The last two hosts withheld 0.9 and 1.3 cores. **1,355,728 operations failed** in its first 40 s |
| It has every value | 97 s | 3.2 s: 190 MB missed, at 60 MiB/s | 70, 81, 97 s | As above | Copying takes under 5 MB/s | The same hosts. All of them wait for the pacing |
| It says that it is ready | 198 s | 34 s: a 2 GiB cache at 60 MiB/s | 193, 196, 198 s | As in calm | 1,300 reads a second | None is last. All run into the three minutes that filling a cache may take |
| Reads at 1,800,000 ops/s | Typical 24 ms | Not measured | The median generator's slowest 1%: 95 ms. 1.4% failed | 30, 23, 19, 28% | 23 MiB/s | One generator, short of 2.5 cores, had 72% of the failures |
| Reads at 2,400,000 ops/s | Typical 28 to 48 ms | Not measured | The median generator's slowest 1%: 127 ms. 0.8% failed | 34, 23, 20, 23% | 19 MiB/s | The same generator had 96% |
| Read every key back | 190 s | 61 s: 606,000 disk reads a node at 10,000 a second | 104, 140, 190 s | 18, 20, 10, 52%. It waits for the generators | 4,600 reads a second | Slower machines. A generator's time and its withheld cores have a correlation of 0.95 |

A node's machine spent its four cores in calm like this: 0.6 on the store, 0.6 on the tunnel's process, 0.8 on other work in the kernel and on the samplers, 0.4 withheld by its host, and 1.5 idle.
The store's 0.6 cores are 30 µs an operation, against a floor of 19 for a C program that only moves the packets. At twice the load they were 17 µs, since more requests share a packet.

## What follows from it

- **Twice the brief's load fits these nodes.** The limit was one starved generator, so the nodes' own limit was not found.
- **Clients guess at queues that aren't there.** Of 2,698,867 failures, 2,496,259 were refusals by a client's forecast, while the busiest node's loop ran 66% of the time. Deciding overload from the queue that a node sees comes first.
- **A lost zone costs the clients too.** Their CPU rose from 47 to between 60 and 81 µs an operation, and they were redirected 15.7 million times in the run.
- **Background work is paced by a tail that the network sets.** So copying and the cache's refill stay at their floor while the disk idles. They should go by the delay that they add.
- **A fill is within 1.2 times of the disk's cap, but writes too much.** The likely cause is that new segments are written once with zeros, to make later syncs quick. That was not checked.

## What stands in the way

These machines can't show the objective of 5 ms, because a bare echo takes 18 at the median. Tails are judged on one quiet machine instead.
The run took 182 core-hours.
