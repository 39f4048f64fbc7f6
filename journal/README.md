# The journal

One page for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. A page describes the commits that it names,
so it may be out of date. The [manual](../README.md#documentation) describes today's product.

Many pages name two of the benchmark's rigs. The *Slice* is six nodes with capped disks, a tenth of a fleet of sixty. *Side by side* is three nodes of four cores.

## Right answers

- [Fences and seals](fences-and-seals.md)
- [A crash during a rolling restart](orderly-stop.md)
- [Outranking a failed write](failed-writes.md)
- [Which clocks may confirm each other](expiry-clocks.md)
- [Purging without the third](purging-as-a-pair.md)
- [Telling a torn write from damage](torn-or-damaged.md)
- [Keeping the best of what remains](accept-loss.md)
- [A wrong map costs only time](wrong-map.md)
- [Two sets of members for one partition](rival-members.md)
- [A node that can't store](sick-node.md)
- [A disk that can't store](full-disk.md)

## Conditional writes

- [Conditional writes on the replicas](conditional-writes.md)
- [What a conditional request carries, and what comes back](conditional-requests.md)
- [Where conditional writes keep their records](hidden-records.md)

## Checking

- [What the simulator found](simulator-findings.md)
- [Breaking the rules on purpose](simulator-teeth.md)
- [The independent check](independent-check.md)
- [Reading the cleaner, the planner and the scheduler for faults](safety-review.md)
- [What the code assumes of others](assumptions.md)

## The client and the network

- [A coordinator for a client that sends little](coordinator.md)
- [Choosing replicas](replica-choice.md)
- [Hedging](hedging.md)
- [Reading a key that replicas disagree on](disagreeing-replicas.md)
- [The transport](transport.md)
- [A transport for hundreds of clients](crowd-transport.md)
- [Fewer messages and wake-ups for a crowd](fewer-messages.md)
- [What the client costs](client-cost.md)
- [Large values beside small ones](large-values.md)
- [Callbacks that block](blocking-callbacks.md)
- [The client on Java 21, and beside another Netty](java-21.md)
- [Changing passwords and certificates](rotation.md)

## The engine

- [The index, the runs and cleaning](resident-index.md)
- [The flat index](flat-index.md)
- [The value cache](value-cache.md)
- [What serving a request costs](serving.md)
- [The cost of the log](log-cost.md)
- [Threads or io_uring, and how often to sync](disk-calls.md)
- [Deleting files stalled the disk](discards.md)
- [Writing a copied byte once](writing-once.md)
- [The JVM: collector, heap and warm-up](jvm.md)

## Background work and overload

- [The scheduler: feedback, a learned device model, or a fixed throttle](scheduler.md)
- [Does each control earn its place?](controls.md)
- [When to refuse](overload.md)
- [Routine repair without listing](routine-repair.md)
- [A returning replica and its peers' disks](returning-replica.md)
- [The tail while a replica is away](replica-away.md)
- [Replacing a node while the disks are nearly full of clients' reads](replacing-a-node.md)
- [When the cache is no help](cold-cache.md)
- [Rebuilding a disk of small values](small-values.md)
- [Backup as a quorum scan](backup.md)

## Membership

- [Planning the placement](placement.md)
- [Raft for the map, on disks that may lie](map-raft.md)
- [Finding failures and spreading the map](roll-call.md)

## The Redis protocol

- [Running a Redis pipeline concurrently](redis-pipelining.md)
- [What cluster-aware Redis clients are told](redis-topology.md)
- [Overload and memory at the Redis port](redis-overload.md)
- [What limits the Redis port](redis-capacity.md)
- [Where a Redis command's microseconds go](redis-cost.md)
- [The gateway's tail](gateway.md)

## Measurements

- [The baseline, and what the first measurements found](baseline.md)
- [Where the CPU went, and what bought capacity](capacity.md)
- [What a dense load still costs](dense-cost.md)
- [Generating a crowd's load](crowd-generator.md)
- [The crowd, before and after](crowd-results.md)
- [Why a crowd costs so much on the Slice](crowd-slice.md)
- [What sixty machines taught](fleet.md)
- [Sixty machines with dense clients](fleet-dense.md)
- [A crowd on sixty machines](fleet-crowd.md)
- [Past figures](past-figures.md)
- [Giving Cassandra its best chance](cassandra-tuning.md)
- [Our engine against RocksDB](rocksdb.md)
- [Valkey as a rival](valkey.md)
