# Generating a crowd's load

## The problem

Every figure up to 42765c5 came from one client, which puts dozens of requests in a packet. A fleet has hundreds of application processes, and batches almost nothing.
The generator has to act like those, on the same machine as the nodes, without becoming the limit itself.

## Options

| Option | For | Against |
|---|---|---|
| A process for each client | Nothing is shared | 256 JVMs don't fit beside the nodes, and each would compile for minutes. Not built |
| A whole `SteadytailClient` for each, in one JVM (`--own-threads`) | No code of its own | Nearly every request and reply wakes a thread |
| Each client's links, map follower and coordinator on a few shared loops (the default) | A loop serves several clients each time it wakes | It repeats the client's wiring, in `LodgedClient`, which must be kept in step |

Both were run at 30,000 ops/s on three nodes of two cores, with six cores for the generator. The machine was busy with other work, which inflates CPU times, so only the counts and the ratio mean much.

| | Client µs an operation | Its context switches | Generator busy | Packets |
|---|---|---|---|---|
| Own threads, one run | 167 | 3.2 | 83% | 5.9 |
| Shared loops, two runs | 86, 95 | 0.42, 0.46 | 43%, 48% | 5.2, 5.7 |

```sh
bin/steadytail bench capacity --form short --no-search --trials 1 --hold 10 --warm-up 14 --keys 100000 --set cache=256MiB \
  --cores-per-node 2 --generator-cores 6 --rate 30000 [--own-threads]
```

The nodes get about as many packets either way, for little over half of the generator's CPU.

In a profile of the default, 87% of the generator's CPU is in its loops, which run the product's client, and half of all of it is system calls. Drawing keys and making values
take under 5%. So the generator can't be made much cheaper without a cheaper client, and it gets more cores instead: 15 on the Slice, and 19 side by side.

## What a shared loop must not share

- A request goes to a client drawn at random. Sending one tick's requests to one loop would save wake-ups, but its few clients would then batch them.
- Flushes are not spaced. A loop spaces them by its rate of calls, which would be that of all its clients. On a slow network a real client also spaces them by its round trips, so use `--own-threads` there.
- The loop's budget of 64 MiB for buffers is shared. It matters only with large values, or in a flood.

A first version gave the Redis interfaces a crowd by opening 256 connections in one pool. The pool sent all that was due as one pipeline, so those clients shared packets. Each now has its own pool.

Rigs are filled by a dense client, since filling is not measured. The warm-up then compiles the crowd's paths.

The loops later came to [turn on a tick](crowd-slice.md#the-rig).

## One real client

The generator's own figure includes a noise probe, histograms and a JVM tuned for it, which swamp a client at 500 ops/s. So `bench client` runs little but a client, and reads each thread's time from the scheduler, in nanoseconds.
Sleeping until each arrival is itself costly: at 5,000 ops/s, 22 µs an operation with platform threads, and 74 with virtual ones. It is measured apart, by the same threads with the calls left out.
The compiler's threads are shown apart too, since at these rates they go on for minutes.

## The baseline

Commit 0dce02a has this benchmark, and the product of 42765c5.
