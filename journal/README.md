# The journal

One page for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. A page describes the commits that it names,
so it may be out of date. The work between 0.5.0 and "Add the work for 0.6.0" is one commit in this history, so the commits that its pages name can't be looked up. The [manual](../README.md#documentation) describes today's product.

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
- [Reads while one node restarts and another can't store](proxy-vote.md)
- [Requests that can't help](futile-requests.md)
- [A disk that can't store](full-disk.md)
- [One state machine for a replica](replica-state-machine.md)
- [One check for every item that a replica takes](one-way-in.md)
- [What a replica does when reservations pile up](room-for-reservations.md)
- [Purging through broken links, starts, rebuilds and moves](purging-through-faults.md)
- [Proving that a value's time has come](proven-time.md)
- [Old copies: snapshots, restores and moved folders](old-copies.md)
- [One rule for restored files](restored-files.md)
- [A cluster starts closed after a loss](closed-after-a-loss.md)
- [What an accepted loss covers, and how losses are ordered](scope-of-a-loss.md)
- [Going on with a disk that may be a snapshot](accepting-a-snapshot.md)
- [A snapshot of an idle disk](idle-snapshots.md)
- [A write in two round trips](two-round-write.md)
- [Reads while a partition's state is being saved](reads-during-saves.md)

## Conditional writes

- [The chain's home and second](chain-home.md), [its storage](chain-storage.md), [its lost entries](chain-lost-entries.md) and [its model](chain-model.md)
- [An independent try of the chain](chain-tried.md)
- [An independent try of pages, transactions and messages](pages-transactions-tried.md)
- [Conditional writes on the replicas](conditional-writes.md), which chains replace
- [What a conditional request carries, and what comes back](conditional-requests.md)
- [Where conditional writes keep their records](hidden-records.md)
- [Answers in receipts](answers-in-receipts.md)
- [Quicker rounds](quick-rounds.md)
- [Transactions on one slot](transactions.md)
- [Hashes, sets and sorted sets as one value](collections.md), [in pages](pages.md), and [with millions of members](large-collections.md)
- [Lua scripts inside the round, in a child process](scripts.md)

## Checking

- [What the simulator found](simulator-findings.md)
- [Breaking the rules on purpose](simulator-teeth.md)
- [The independent check](independent-check.md)
- [Checking histories over several keys](check-across-keys.md)
- [Overlapping the stages of CI](overlapping-ci.md)
- [Taking chance out of CI](ci-without-chance.md)
- [A review of the changes to tests for 0.6.0](review-of-the-tests-for-0.6.0.md)
- [Two upgrade tests that judged the machine](steady-checks.md)
- [Transitions mark a state unsaved](unsaved-state.md)
- [Unfinished work for 0.6.0](unfinished.md)
- [What testers and seeds found in the cures of 0.4.0](checks-of-the-cures.md)
- [Reading the cleaner, the planner and the scheduler for faults](safety-review.md)
- [What the code assumes of others](assumptions.md)
- [The independent check of 0.4.0](independent-check-0.4.0.md)
- [Fault tests, old formats and the archive of 0.4.0](release-check.md)
- [Checking 0.5.0 before its release](checks-of-0.5.0.md)
- What 0.6.0 newly promises, as testers (models) listed it: [the core](promises-of-0.6.0/core.md), [clients](promises-of-0.6.0/clients.md) and [operators](promises-of-0.6.0/operators.md)
- [Checking 0.6.0 before its release](checks-of-0.6.0.md)
- [Seeds and breaks before 0.4.0](sweeps-of-0.4.0.md)
- [What testers and quiet runs found in the speed work of 0.4.0](checks-of-the-speed-work.md)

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
- [Routes, zones and the client's cost](zones.md)
- [Distance, idle clients and storms of connections](idle-clients.md)

## The engine

- [The index, the runs and cleaning](resident-index.md)
- [Dense nodes](dense-nodes.md)
- [One budget for a node](shared-memory.md)
- [The flat index](flat-index.md)
- [The value cache](value-cache.md)
- [What serving a request costs](serving.md)
- [The cost of the log](log-cost.md)
- [Threads or io_uring, and how often to sync](disk-calls.md)
- [Deleting files stalled the disk](discards.md)
- [Writing a copied byte once](writing-once.md)
- [The JVM: collector, heap and warm-up](jvm.md)
- [Quicker and cheaper commits](commits.md)

## Background work and overload

- [The scheduler: feedback, a learned device model, or a fixed throttle](scheduler.md)
- [Does each control earn its place?](controls.md)
- [When to refuse](overload.md)
- [One rule for overload: keep in progress what was just served](served-rate-window.md)
- [A stall's backlog at the Redis port](redis-admission.md)
- [Routine repair without listing](routine-repair.md)
- [A returning replica and its peers' disks](returning-replica.md)
- [A return under the seal, and healing without an operator](returning-and-healing.md)
- [The tail while a replica is away](replica-away.md)
- [Replacing a node while the disks are nearly full of clients' reads](replacing-a-node.md)
- [When the cache is no help](cold-cache.md)
- [Rebuilding a disk of small values](small-values.md)
- [Backup as a quorum scan](backup.md)
- [The change feed](change-feed.md)
- [Publish and subscribe](pubsub.md)
- [Backups on the feed](backups-on-the-feed.md)
- [A standby cluster](standby.md)
- [Live migration from Redis](live-migration.md)
- [What holds a rebuild back](rebuild-limits.md)
- [Rebuilding in a convoy](convoy.md)
- [Making copies cheap](cheap-copying.md)
- [Pacing copies by idle time](copy-pace.md)
- [Several fetches for each round trip](fetch-window.md)
- [Pacing copies by the delay that they add](added-delay.md)
- [Holding each background read to the disk's limit](read-limit.md)
- [Repair by digests](repair-digests.md)
- [Skipping rounds of repair on equal sums](repair-sums.md)
- [Replicas that rest](resting-replicas.md)
- [One rule for "too late"](too-late.md)
- [The backlog that a stall leaves](stall-backlog.md)

## Membership

- [Planning the placement](placement.md)
- [Raft for the map, on disks that may lie](map-raft.md)
- [Finding failures and spreading the map](roll-call.md)
- [A lease that most nodes grant, and a lineage for force](lease.md)
- [Ordering a node's disks](disk-numbers.md)
- [A cluster's name](cluster-name.md)

## Running it

- [Rolling upgrades](rolling-upgrades.md)
- [Behaving on real hosts](hosts.md)
- [Latency histograms](latency-histograms.md)

## The Redis protocol

- [Running a Redis pipeline concurrently](redis-pipelining.md)
- [What cluster-aware Redis clients are told](redis-topology.md)
- [Overload and memory at the Redis port](redis-overload.md)
- [What limits the Redis port](redis-capacity.md)
- [What coordinating an operation costs](coordination-cost.md)
- [Where a Redis command's microseconds go](redis-cost.md)
- [The gateway's tail](gateway.md)
- [What a closed Redis connection means](closed-connections.md)
- [One master for ioredis](ioredis-topology.md)
- [Limits that come with the Redis protocol](redis-limits.md)
- [Which node a cluster client is sent to](slots-on-holders.md)
- [A crowd of Redis cluster clients](redis-crowd.md)
- [The Redis ports' slow reads](redis-tail.md)
- [The Redis crowd's generator, and a shard's turn](redis-generator.md)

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
- [Every run behind the figures of 0.4.0](figures-of-0.4.0.md)
- [Every run behind the figures of 0.6.0](figures-of-0.6.0.md)
- [Sixty machines through a lost zone and an upgrade](fleet-zones.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Where the time goes on one quiet machine](where-the-time-goes-on-one-machine.md)
- [Thirty machines with the new rule for overload](fleet-thirty.md)
- [Past figures of the fleet](fleet-past-figures.md)
- [Past figures](past-figures.md)
- [Giving Cassandra its best chance](cassandra-tuning.md)
- [Our engine against RocksDB](rocksdb.md)
- [Valkey as a rival](valkey.md)
- [Cold code, starved compilers and the heap](cold-code.md)
- [Rehearsing before a server is ready](rehearsal.md)
- [The collector and the Redis port's tail](collector.md)
- [Giving a busy loop its core](hot-loops.md)
- [Where a node's microseconds go](hot-path.md)
- [Spacing a busy shard's turns](spaced-turns.md)
- [What the fixes of 0.5.0 cost the main job](cost-of-the-0.5.0-fixes.md)
- [Why planned changes fail requests](planned-changes.md)
- [Verdicts on the ways to lose a write or answer wrongly](verdicts-on-the-caveats.md)
- [Verdicts on the tests that were loosened](loosened-tests.md)
- [Clusters below the oldest version](clusters-below-the-oldest-version.md)

## Bugs

Who found each, its cause, its fix, its test and its cost. The manual lists [what is still open](../docs/known-issues.md).

- [Abandoned scrapes of the HTTP port piled up](bugs/abandoned-scrapes-pile-up.md)
- [A write from a closed connection undid a later one](bugs/abandoned-write.md)
- [Clones of a Java client shared their ids](bugs/cloned-clients-share-ids.md)
- [A write that changed nothing was undone by a failed one](bugs/no-op-write-undone.md)
- [A seal in escrow was taken for a plain one](bugs/escrow-taken-for-a-plain-seal.md)
- [`accept-loss` warned of a loss that `status` denied](bugs/accept-loss-warns-of-no-loss.md)
- [`status` named the wrong hot key](bugs/status-names-the-wrong-hot-key.md)
- [A password's file kept its byte-order mark](bugs/password-file-keeps-its-mark.md)
- [`accept-loss` succeeded before the nodes that needed it had joined (narrowed)](bugs/accept-loss-before-newcomers.md)
- [`accept-loss` dropped conditional writes that a disk still held](bugs/accept-loss-drops-conditional-writes.md)
- [`accept-loss --yes` reported success though a node had not heard](bugs/accept-loss-hides-a-missed-order.md)
- [`accept-loss` never ended the wait for a damaged value and a removed node](bugs/accept-loss-never-ends.md)
- [`accept-loss` went on without a copy that it had counted](bugs/accept-loss-skips-a-counted-copy.md)
- [In the simulator, an accepted loss excused too much](bugs/accepted-loss-excuses-too-much.md)
- [A power cut just after a move lost old writes](bugs/adopted-copy-is-not-synced.md)
- [Advice and checks that misled the operator](bugs/advice-that-misled.md)
- [One wrong clock, or a slow network, changed an answer](bugs/answers-rest-on-one-clock.md)
- [A catch-up that requests wait for is paced as background work](bugs/awaited-catch-up-is-paced.md)
- [A backup that was slower than the writes never ended](bugs/backup-chases-writes.md)
- [A decimal amount out of range hung the client, or failed other callers](bugs/bad-decimal.md)
- [On a slow link, `getAll` asked for each value about three times](bugs/batch-floods-a-slow-link.md)
- [With one link between nodes broken, a failed SET stopped its key's conditional writes](bugs/broken-link-holds-conditional-writes.md)
- [A burst of new keys left a small index full for good](bugs/burst-takes-the-room-for-copies.md)
- [A documented call of 0.3.0 stopped compiling, with no step in the changelog](bugs/callback-scan-broke-without-a-step.md)
- [Closing the client, or busy virtual threads, left calls without an outcome](bugs/client-close-hangs.md)
- [Cluster clients sent a command again, behind later ones of its key](bugs/clients-resend-out-of-order.md)
- [Two clocks that were fast in turn expired a value early](bugs/clocks-fast-in-turn.md)
- [A clone took writes while its original read by proxy](bugs/clone-beside-a-proxy.md)
- [A close that was queued behind a long pipeline came too late](bugs/close-queued-behind-pipeline.md)
- [`close` left futures open while a callback waited](bugs/close-strands-futures.md)
- [A closed connection's writes started long after the close](bugs/closed-connection-writes-on.md)
- [One scan of keys that share a hash ended two nodes](bugs/colliding-keys-end-nodes.md)
- [A named consumer kept the records of conditional writes](bugs/consumer-keeps-records.md)
- [Crafted keys hid a missed write from routine repair](bugs/crafted-keys-fool-repair.md)
- [After 64 starts with no catch-up, an intact disk counted as an old copy](bugs/crash-loop-looks-like-rollback.md)
- [A node that died just after each start stopped purging](bugs/crash-loop-stops-purging.md)
- [Overload ends in timeouts and uncertain writes, and retries keep it going](bugs/crowd-swamps-replicas.md)
- [A test of a crowd failed on busy cores](bugs/crowd-test-depends-on-speed.md)
- [The cursor of `changes` passed lines that nobody had got](bugs/cursor-passes-undelivered-lines.md)
- [With one node cut from its peers, deletes of expired keys were refused](bugs/cut-node-and-expired-keys.md)
- [A node that was cut off advertised every slot as its own](bugs/cut-off-node-claims-every-slot.md)
- [A node that its peers could not reach counted as a whole voter](bugs/cut-off-node-counts-as-healthy.md)
- [A replaced machine that restarted while it was cut off ended its successor](bugs/cut-off-restart-ends-successor.md)
- [A damaged run on a full disk kept the node from starting](bugs/damage-on-full-disk-never-opens.md)
- [A node that was lost while another caught up stopped the partition](bugs/death-as-the-third-returns.md)
- [The simulator's operator never gave up a node that died while it drained](bugs/death-in-drain-in-simulator.md)
- [With disputed clocks, a delete counted keys that had expired](bugs/delete-counts-expired-keys.md)
- [A delete answered 0 for a key that had just been renewed](bugs/delete-misses-a-renewal.md)
- [Deleted files fill a disk that is slow to free space](bugs/deleted-files-fill-the-disk.md)
- [`--dir` acted on whichever cluster ran on the folder's ports](bugs/dir-reaches-another-cluster.md)
- [A member's disk that returned after `accept-loss` undid later conditional writes](bugs/disk-returns-after-accepted-loss.md)
- [A node that could make no file counted as healthy](bugs/disk-without-inodes-counts-as-healthy.md)
- [django-redis counted one call twice](bugs/django-incr-counts-twice.md)
- [django-redis lost counts after a short outage](bugs/django-incr-loses-counts.md)
- [A drain held up the rebuild that it waited for](bugs/drain-blocks-rebuild.md)
- [Dropping a partition jammed a full disk for good](bugs/drop-jams-a-full-disk.md)
- [The eager collector makes some scripts run out of time](bugs/eager-collector-times-scripts-out.md)
- [A lost disk whose eras had outrun the leap made the new disks stale](bugs/eras-outrun-the-leap.md)
- [A script's own error was taken for a failed allocation](bugs/error-text-ends-lua.md)
- [With no quorum, pipelined commands on one key failed 1.5 s apart](bugs/errors-come-one-by-one.md)
- [A full heap or a stack overflow in the application wedged the Java client](bugs/errors-wedge-the-java-client.md)
- [The example found no driver behind 50 busy ones](bugs/example-misses-free-drivers.md)
- [One expired collection stopped the mirror](bugs/expired-collection-stops-the-mirror.md)
- [A key whose life was extended was absent from a standby](bugs/extended-life-is-absent-on-a-standby.md)
- [A replica that missed a switch ended a life that the new primary had extended](bugs/unaware-replica-ends-an-extended-life.md)
- [A chain that threw `WrongValueException` was applied in part](bugs/failed-chain-is-applied.md)
- [A failed SET undid a later conditional write](bugs/failed-set-undoes-conditional.md)
- [A switch that gave up could end the mirror](bugs/failed-switch-ends-the-mirror.md)
- [A failed write undid a later one when clocks differed](bugs/failed-write-outranks-later.md)
- [Over a long link, the feed fell to one key for each round trip](bugs/far-feed-reads-one-key-at-a-time.md)
- [One clock that ran fast deleted live keys on all three nodes](bugs/fast-running-clock-expires-keys.md)
- [The feed's time could lie in the future](bugs/feed-time-in-the-future.md)
- [After a first `up` that failed late, no later one founded the cluster](bugs/first-up-never-founds.md)
- [A write behind a fixed expiry that had just come was lost](bugs/fixed-expiry-swallows-the-next-write.md)
- [One `FLUSHDB` deleted a key twice](bugs/flush-deletes-a-key-twice.md)
- [`FLUSHDB` missed writes that had failed before it](bugs/flush-misses-failed-writes.md)
- [Old copies that were adopted by force recorded no loss](bugs/forced-adoption-records-no-loss.md)
- [A forgotten consumer came back, and pushed out a live one](bugs/forgotten-consumer-returns.md)
- [A client kept a partition's old voters after a fork of the map](bugs/forked-map-keeps-old-voters.md)
- [A former member erased the last copy after `accept-loss`](bugs/former-member-erases-last-copy.md)
- [A founder that died during `init` blocked its partitions](bugs/founder-dies-during-init.md)
- [Spring, Django and Express hide refusals (a stated limit)](bugs/frameworks-hide-refusals.md)
- [A consumer that skipped existing keys could skip again](bugs/from-now-skips-twice.md)
- [An application that froze while it uploaded stopped a node's large writes](bugs/frozen-uploader-blocks-large-writes.md)
- [Adding nodes to a full cluster moved nothing](bugs/full-cluster-ignores-new-nodes.md)
- [More ways in which a full disk jammed](bugs/full-disk-jams-again.md)
- [After a start on a full disk, a restored folder went unnoticed](bugs/full-disk-leaves-origin-stale.md)
- [A full disk stopped deletes and reads](bugs/full-disk-stops-deletes.md)
- [A disk too full for large values dropped them all, and was called healthy](bugs/full-disk-unseen-with-large-values.md)
- [Full disks refused `DELIFEQ`, `GETDEL` and a transaction's `DEL`](bugs/full-disks-refuse-a-conditional-delete.md)
- [A full node ended the seal when a peer restarted](bugs/full-node-ends-seal-at-restart.md)
- [A full node that was left out brought a failed write back](bugs/full-node-keeps-failed-write.md)
- [A full node that missed deletes stayed full for good](bugs/full-node-misses-deletes.md)
- [A script that kept 12 MiB was stopped for memory](bugs/garbage-ends-a-script.md)
- [A power cut that garbled the end of the log counted as damage](bugs/garbled-tail-counts-as-damage.md)
- [A gate counted as saved on a replica that never had it](bugs/gate-counted-but-not-saved.md)
- [A gateway with write rights ran FLUSHDB for an admin](bugs/gateway-flushes-without-admin-rights.md)
- [A disk that one `accept-loss` gave up counted as the good copy at the next](bugs/given-up-disk-counts-as-the-good-copy.md)
- [One caller's guard dropped another caller's write](bugs/guard-drops-anothers-write.md)
- [Wrong passwords kept right ones out](bugs/guesses-keep-right-passwords-out.md)
- [A client that only ended its output had its writes refused](bugs/half-closed-client-refused.md)
- [A node that keeps restarting, or one broken link, stops purging](bugs/half-present-node-stalls-purge.md)
- [A node counted as whole while it knew that its values were gone](bugs/healthy-while-values-are-missing.md)
- [A node ran on in a deleted folder, and stayed healthy](bugs/healthy-with-deleted-folder.md)
- [A flood takes a node past its stated memory](bugs/heap-passes-its-allowance.md)
- [A named consumer's deletes were purged before it was `--keep` behind](bugs/hold-ends-before-its-time.md)
- [A long line of conditional writes overflowed the stack](bugs/hot-key-line.md)
- [A get or put of a hot key outlived its timeout](bugs/hot-key-timeout.md)
- [A few hot, large keys kept the feed from catching up](bugs/hot-large-keys-outrun-the-feed.md)
- [After a pause, a connection's `SET`s of a hot key piled up until its node ran out of memory](bugs/hot-set-leaks.md)
- [Idle connections to the HTTP port took all of a node's descriptors](bugs/http-port-uses-up-descriptors.md)
- [`status` said that an opening on a hung disk would end by itself](bugs/hung-opening-ends-by-itself.md)
- [One caller's short timeout made other callers' writes uncertain](bugs/hurried-call-makes-others-uncertain.md)
- [Idle Redis connections kept up to 384 KiB each](bugs/idle-connections-keep-tables.md)
- [`import` made a full Redis evict keys](bugs/import-evicts-source-keys.md)
- [An import made expiring hash fields permanent](bugs/import-keeps-expired-fields.md)
- [`import` reported success without one primary's keys](bugs/import-misses-a-primary.md)
- [`import` missed the keys of a slot that was being moved](bugs/import-misses-open-slot.md)
- [`import` was silent about writes to its source](bugs/import-misses-writes.md)
- [A replaced follower undid later writes, and a killed one held up the next](bugs/replaced-follower.md)
- [`import` from a replica that lagged reported success](bugs/import-reads-lagging-replica.md)
- [An import left out a small sorted set as too large](bugs/import-rejects-trimmed-collections.md)
- [Keys imported from a stalling Redis expired early](bugs/import-shortens-lives.md)
- [`import` took unknown for safe, and let one problem hide another](bugs/import-takes-unknown-for-safe.md)
- [After a refused `WATCH`, another borrower's transaction was dropped without an error](bugs/inherited-watch-answers-nil.md)
- [ioredis's cluster mode loses the order of commands after a node restarts](bugs/ioredis-forgets-a-restarted-node.md)
- [`Op.command` always drew the same member](bugs/java-command-is-never-random.md)
- [The function of `Op.with` hung its call, or stalled the client](bugs/join-function-hangs-its-call.md)
- [A killed switch left its source closed](bugs/killed-switch-leaves-the-source-closed.md)
- [On a slow link, a failed write held its key's conditional writes for half a minute](bugs/lapse-waits-for-routine-repair.md)
- [A write was refused because its version had lapsed, though it had time for another](bugs/lapsed-version-refuses-a-write.md)
- [A pipeline with a large MSET hung for 30 s](bugs/large-mset-deadlocks.md)
- [A large put was acknowledged though no node had stored it](bugs/large-put-falsely-acknowledged.md)
- [Conditional writes of many large values swamped the cluster](bugs/large-rounds-collapse.md)
- [A value of 1 to 2 MiB got a transaction applied in part](bugs/large-value-halves-transaction.md)
- [A read failed that had to copy a large value to a full disk (partly open)](bugs/large-write-back-refused.md)
- [No node could join while the disks were full to their last byte](bugs/last-byte-blocks-new-nodes.md)
- [A failed conditional write was applied after later writes](bugs/late-conditional-write.md)
- [With loops late, a busy key's rounds leave requests out](bugs/late-confirmations-miss-rounds.md)
- [A forced copy that caught up late undid `standby open`](bugs/late-copy-undoes-an-opening.md)
- [A proposer that is briefly late gets a rival](bugs/late-replica-gets-a-rival.md)
- [A node that joined just after `accept-loss` never heard it, if no member was left](bugs/later-node-misses-the-order.md)
- [Three limits that were known by reading or by simulation](bugs/leads-in-repair-and-the-map.md)
- [The simulator's checker overlooked the leap of a clock that was behind](bugs/leap-of-a-slow-clock-in-simulator.md)
- [The benchmark's ledger gave false alarms about expiry, and would have missed lost keys](bugs/ledger-misjudges-expiry.md)
- [A restored folder with a ledger but no `origin` passed for the original](bugs/ledger-without-origin.md)
- [Lettuce's cluster client loses the order of commands when a node dies (a stated limit)](bugs/lettuce-reorders-at-failover.md)
- [`GEORADIUS ... STORE` left a transaction or a script half applied](bugs/limits-halve-scripts.md)
- [A collection with a life stopped the mirror](bugs/living-hash-stops-the-mirror.md)
- [Without a UTF-8 locale, commands used another folder or pattern](bugs/locale-mangles-names.md)
- [The lock of `user` shut out the file's owner](bugs/lock-file-shuts-out-owner.md)
- [Redisson took locks that it could not release](bugs/lock-that-cannot-be-released.md)
- [Behind a link of 280 ms, an idle cluster saved no write](bugs/long-link-saves-no-write.md)
- [A transaction with a script could return only 4 MiB](bugs/long-replies-beside-a-script.md)
- [A forgotten consumer came back after a single replacement](bugs/longest-dead-consumer-returns.md)
- [An accepted loss took a partition's role with it](bugs/loss-takes-the-role.md)
- [A lost datagram left a reservation behind](bugs/lost-datagram-leaves-a-reservation.md)
- [Losing the largest zone during a move stopped keys that had two running copies](bugs/lost-zone-strands-swaps.md)
- [Over 15 native links with the largest value at once got one closed](bugs/many-large-values-close-a-link.md)
- [A mirror that started during a switch had no deletes kept](bugs/mirror-during-switch-has-no-hold.md)
- [A mirror that was started while a cluster was down exited](bugs/mirror-exits-if-a-cluster-is-down.md)
- [A mirror opened its source after a promotion](bugs/mirror-opens-a-source-after-a-promotion.md)
- [A new mirror waited behind a dead mirror's write](bugs/mirror-waits-behind-a-dead-mirrors-write.md)
- [A mirror's writes waited for one that could not succeed](bugs/mirror-waits-for-one-stuck-write.md)
- [A comment or a variable became part of the data folder's name](bugs/mistyped-data-folder.md)
- [The recipe for money charged twice at a restart](bugs/money-recipe-charges-twice.md)
- [A cluster that was moved by copying had no plain way out](bugs/moved-cluster-has-no-way-out.md)
- [After all nodes moved by copying, the originals start again as a second cluster](bugs/moved-cluster-originals-serve.md)
- [Moves put two copies in one zone, and losing it lost writes](bugs/moves-crowd-a-zone.md)
- [With CPU short, growing the cluster fails conditional writes](bugs/moves-starve-conditional-writes.md)
- [A map's new Raft group was rebuilt again before it had elected a leader](bugs/new-group-is-rebuilt-again.md)
- [A full node had no room for a flood on every loop (narrowed)](bugs/no-room-for-a-flood.md)
- [Nodes disagreed for a minute on the slots of one that had returned](bugs/nodes-disagree-on-slots.md)
- [With /tmp noexec, read-only or full, closed connections' writes undid later deletes](bugs/noexec-tmp.md)
- [An old copy of a disk brought back a failed write over a later conditional one](bugs/old-copy-revives-lapsed-write.md)
- [An old copy beside a wiped disk went unnoticed](bugs/old-copy-unnoticed.md)
- [An old `accept-loss` set aside a damaged disk that had taken part in it](bugs/old-loss-sets-damaged-disk-aside.md)
- [A lost primary took writes again when it returned](bugs/old-primary-returns-unfenced.md)
- [One broken link to the map's leader got a serving node removed](bugs/one-broken-link.md)
- [One late reply gets a lightly loaded client's writes refused](bugs/one-late-store-refuses-writes.md)
- [One node added to three full ones left some full](bugs/one-new-node-leaves-cluster-full.md)
- [One node that can't start Lua gets scripts refused through every node](bugs/one-node-without-lua.md)
- [One partition of the standby stopped the whole mirror](bugs/one-partition-stops-the-mirror.md)
- [A few legal requests ended every node, or froze them](bugs/one-request-ends-nodes.md)
- [A node that connects in one direction only stopped every key](bugs/one-way-node.md)
- [One wrong clock got locks refused, with all three nodes up](bugs/one-wrong-clock-refuses-locks.md)
- [Saving the caches at an orderly stop can fill the disk](bugs/orderly-stop-fills-the-disk.md)
- [A folder's `origin` stayed unknown for good](bugs/origin-stays-unknown.md)
- [Keys wait for one node, although the other two run on sound disks](bugs/outages-with-two-good-nodes.md)
- [A given-up disk and an emptied one waited for each other for ever](bugs/outbid-peers-ignore-each-other.md)
- [Two switches at once could leave two primaries](bugs/overlapping-switches-leave-two-primaries.md)
- [A failed sync, a restart and a power cut lost both manifests](bugs/page-cache-hides-a-torn-manifest.md)
- [A pair purged too late, and refused new keys](bugs/pair-purges-too-late.md)
- [`--password-file` without `--user` was ignored](bugs/password-file-ignored.md)
- [A password from a pipe was taken for empty](bugs/password-from-a-pipe.md)
- [A command saw a key that the one before it had given a past expiry](bugs/past-expiry-in-one-request.md)
- [Plain writes with an expiry starved conditional writes of their key](bugs/plain-writes-starve-pins.md)
- [A power cut made a sound folder a copy, on ext4 without a journal](bugs/power-cut-crosses-a-beat.md)
- [A primary that was lost during a switch returned open](bugs/primary-lost-in-a-switch-returns-open.md)
- [Prompt Redis clients were closed for memory that others held](bugs/prompt-clients-closed.md)
- [With slow syncs, a lone conditional write outbid itself](bugs/proposers-duel.md)
- [A reader's `EVAL_RO` is refused inside `MULTI`](bugs/read-only-script-in-a-transaction.md)
- [Read-only scripts are refused while reads go by proxy](bugs/read-only-scripts-by-proxy.md)
- [A user with read rights could push out others' scripts](bugs/reader-pushes-scripts-out.md)
- [A pipeline of `EVAL_RO` ignored its connection's window](bugs/reading-scripts-pass-the-window.md)
- [After `accept-loss`, the slower rebuild waited for a removed node that had rightly stopped](bugs/rebuild-waits-for-a-keeper-that-left.md)
- [A refresh of the topology made ioredis run `EXEC` without its `WATCH`](bugs/refresh-splits-a-watch.md)
- [Requests are refused while background work still runs](bugs/refusals-out-of-order.md)
- [Refusing long pipelines outlasted a stop, and kept back the replies of applied writes (narrowed)](bugs/refusals-outlast-a-stop.md)
- [Requests were refused although there was time to serve them](bugs/refused-though-there-was-time.md)
- [A transaction said "not applied" for its `TTL`, and applied its writes](bugs/refused-ttl-half-applies-a-transaction.md)
- [After one refused `WATCH`, a pooled connection failed every transaction](bugs/refused-watch-poisons-a-pool.md)
- [A rejoined standby trusted its old checkpoint](bugs/rejoined-standby-trusts-old-checkpoint.md)
- [A reservation outlived its write, and held up its key's conditional writes](bugs/release-after-a-seal.md)
- [`node remove` dropped the replies of applied writes](bugs/removal-drops-replies.md)
- [`node remove` failed with "a has a leader"](bugs/remove-fails-during-election.md)
- [`node remove` gave up two running, full nodes](bugs/remove-gives-up-full-nodes.md)
- [`node remove` reported success while no key was served](bugs/remove-hides-an-outage.md)
- [`node remove` fails late and vaguely if the node returns meanwhile](bugs/remove-misses-a-return.md)
- [`accept-loss` waited for ever for a removed node on the older release](bugs/removed-node-on-older-release.md)
- [A removed node with the last copy would not start, and advised emptying its folder](bugs/removed-node-will-not-start.md)
- [Two removed nodes that start again or thaw serve old values](bugs/removed-pair-serves-again.md)
- [A key returned that only a removed node had purged](bugs/removed-partners-purge.md)
- [A snapshot restarted through the seal of a removed node](bugs/removed-seal-serves-a-snapshot.md)
- [A power cut during a rename could lose a control file](bugs/rename-loses-both-names.md)
- [A conditional write could apply twice across a loss](bugs/repeat-across-a-loss.md)
- [`EXISTS k k` counted as two keys](bugs/repeated-key-in-a-script.md)
- [In a transaction with long replies, a command that answered `WRONGTYPE` destroyed the key](bugs/replay-applies-a-wrong-type.md)
- [Transactions that write and have long replies got prompt clients closed](bugs/replay-closes-prompt-clients.md)
- [Six replies differed from Redis 7.0's](bugs/replies-unlike-redis.md)
- [A restart beside a node with a very slow disk fails reads](bugs/restart-beside-a-slow-disk.md)
- [After a restart, a node overstates a stopped consumer's lag](bugs/restart-overstates-a-consumers-lag.md)
- [A node without free inodes counted as failing](bugs/restart-without-inodes-counts-as-failing.md)
- [Nothing is purged while all three nodes restart within each minute](bugs/restarts-of-all-nodes-stop-purging.md)
- [After a flush, a restore stood silent for a round trip for each deleted key](bugs/restore-stands-silent-after-flush.md)
- [`restore` and `import` were slow to say why they waited](bugs/restore-waits-in-silence.md)
- [A backup that was written into the existing files passed for the original](bugs/restores-in-place.md)
- [A resumed backup hid a failed sync](bugs/resumed-backup-hides-failed-sync.md)
- [Nodes that resumed from a suspension kept the old time](bugs/resumed-nodes-keep-the-old-time.md)
- [Retiring a password failed requests](bugs/retiring-a-password-fails-requests.md)
- [Two intact disks that were brought back counted as lost](bugs/returned-disks.md)
- [The last node of a returning zone was removed for good](bugs/returning-zone-loses-its-last-node.md)
- [After all of a partition's disks and the map were lost, its holders waited for each other for ever](bugs/rival-hearsay-never-ends.md)
- [A restart or a move gives a busy key rival proposers, which void each other's rounds](bugs/rivals-void-each-other.md)
- [A restore with `rsync` passed for the original folder](bugs/rsync-restore-unnoticed.md)
- [One runaway script took a node past its container's limit](bugs/runaway-script-passes-the-container.md)
- [A stop that was called safe ended every lease](bugs/safe-to-stop-ends-leases.md)
- [One SCAN with many patterns froze a node](bugs/scan-with-many-patterns.md)
- [A scan said what a later read went back on](bugs/scans-contradict-reads.md)
- [A crowd's scans all started at once, and filled the heap](bugs/scans-start-all-at-once.md)
- [A script was charged for the CPU time of the JVM's compiler](bugs/script-pays-for-the-compiler.md)
- [Scripts that waited for Lua held up other keys' conditional writes](bugs/scripts-hold-up-plain-rounds.md)
- [Scripts gave out the same random id twice](bugs/scripts-repeat-random-ids.md)
- [A sound disk counted errors when descriptors were few](bugs/scrub-reads-a-deleted-run.md)
- [A second `accept-loss` merged a copy that the first had given up](bugs/second-loss-uses-a-given-up-copy.md)
- [A client that was still sending its pipeline was closed as stalled](bugs/sending-client-closed-as-stalled.md)
- [Beside a disk that is set aside, a restart stopped conditional writes](bugs/set-aside-holds-conditional-writes.md)
- [A member whose copy is set aside keeps a spare node from being used](bugs/set-aside-member-blocks-the-spare.md)
- [Callers who shared a request failed for each other's reasons](bugs/sharers-fail-for-each-other.md)
- [Reads of a hot key with a very short life were slow or refused](bugs/short-lived-hot-key.md)
- [Five things that the engine took for granted](bugs/short-reads-and-renames.md)
- [`accept-loss` dropped a damaged disk's writes on the word of a snapshot](bugs/sift-trusts-a-snapshot.md)
- [A sifted newcomer brought back deleted keys and failed writes](bugs/sifted-newcomer.md)
- [A simulated cut outlasted the faults](bugs/simulated-cut-outlasts-faults.md)
- [The simulator misjudged a stopped keeper, and a newcomer beside an open round](bugs/simulator-misjudges-a-keeper-and-a-newcomer.md)
- [The simulator misjudged twelve of 16,000 seeds](bugs/simulator-misjudges-a-late-first-word.md)
- [The simulator misjudged a lost transaction, and two waits for an operator](bugs/simulator-misjudges-a-transaction-and-two-waits.md)
- [The simulator misjudged four runs with lost disks](bugs/simulator-misjudges-losses.md)
- [Slow clients hold an idle node's recovery back](bugs/slow-clients-hold-recovery-back.md)
- [A slow clock ended a named consumer's hold](bugs/slow-clock-ends-a-hold.md)
- [`backup`, `restore` and `import` never ended on a slow link](bugs/slow-link-stalls-backup.md)
- [On a slow link, the feed threw large values away and asked for them again](bugs/slow-link-stalls-the-feed.md)
- [A slow backup without a name listed a partition for ever](bugs/slow-listing-starts-again.md)
- [A node with slow syncs never rejoined](bugs/slow-syncs-never-rejoin.md)
- [A node with a much smaller index never catches up (no fix)](bugs/small-index-never-catches-up.md)
- [Behind a small socket, old writes could pass for new](bugs/small-socket-hides-old-writes.md)
- [One snapshot went unnoticed beside a lost disk](bugs/snapshot-beside-a-lost-disk.md)
- [A snapshot went unnoticed if the third node had only reserved the next term](bugs/snapshot-past-a-reserved-term.md)
- [After an upgrade, full disks kept new nodes out](bugs/spare-map-without-a-reserve.md)
- [A minority could commit its own majority](bugs/split-at-a-commit.md)
- [`node adopt` took the copy from a move that had been called off](bugs/stale-copy-is-adopted.md)
- [Stale seeds kept a sound member from restarting](bugs/stale-seeds-lock-out-a-member.md)
- [A client that keeps stalling refuses puts that had time](bugs/stalled-client-refuses-its-puts.md)
- [A stalled command opened a second primary](bugs/stalled-command-opens-a-second-primary.md)
- [A standby refused `WATCH`, `MULTI`, `GET`, `EXEC`](bugs/standby-refuses-reads-under-a-watch.md)
- [A starting node takes every core to touch its heap](bugs/starting-heaps-take-every-core.md)
- [`status` called every node down when CPU was short](bugs/status-calls-every-node-down.md)
- [After restarts in a network cut, `status` says that the wait ends by itself](bugs/status-misses-a-cut-after-restarts.md)
- [An orderly stop dropped the replies of applied writes](bugs/stop-drops-replies.md)
- [`safe-to-stop` approved a stop that left two clocks in dispute](bugs/stop-leaves-clocks-disputed.md)
- [A stop reset clients that had ended their output, and lost their replies](bugs/stop-resets-half-closed-clients.md)
- [A script that was stopped left its transaction half applied](bugs/stopped-script-halves-transaction.md)
- [`INCRBYFLOAT` on a stored `inf` gave another error than Redis](bugs/stored-infinity-wrong-error.md)
- [Dozens of failed writes held up every conditional write of a partition (all but cured)](bugs/stranded-writes-hold-every-key.md)
- [An empty node never joined if another cluster answered first under each seed's name](bugs/stray-address-hides-the-seed.md)
- [A replaced process thawed, and voted beside its successor](bugs/superseded-process.md)
- [A switch that could not see a promotion opened a second primary](bugs/switch-misses-a-promotion.md)
- [The systemd unit restarted removed and replaced nodes for ever](bugs/systemd-restarts-removed-nodes.md)
- [A newcomer that thawed outbid its successor](bugs/thawed-newcomer-outbids-successor.md)
- [A replaced node that thawed ended its successor, and itself](bugs/thawed-node-ends-successor.md)
- [Commands that destroyed something, or reported work that they had not done](bugs/tools-misreport.md)
- [A fence that nobody heard of hid that a disk was an old copy](bugs/unheard-fence-hides-old-copy.md)
- [One unreadable key stopped its partition's feed](bugs/unreadable-key-stops-a-partitions-feed.md)
- [Nothing named the keys that no node could read](bugs/unreadable-keys-not-named.md)
- [An unreadable value slowed the feed of other partitions](bugs/unreadable-value-slows-other-partitions.md)
- [A reply that could not be sent passed for one that the client took](bugs/unsent-reply-passes-for-taken.md)
- [With one node left, `up` could not add two](bugs/up-cannot-regrow.md)
- [After an upgrade with a node away, a failed write undid a conditional one](bugs/upgrade-forgets-failed-writes.md)
- [During the upgrade from 0.4.0, cluster clients moved to and fro](bugs/upgrade-makes-cluster-clients-flap.md)
- [A waiting `node drain` undid a cancel, and missed a restart](bugs/waiting-drain-undoes-cancel.md)
- [A partition that `accept-loss` prints as waiting takes the order too](bugs/waiting-partition-takes-the-order.md)
- [Scripts that waited for Lua got plain commands refused](bugs/waiting-scripts-hold-the-memory.md)
- [`KEYS` of clients that had closed kept others out](bugs/walks-outlive-their-clients.md)
- [A watch could pass across a loss](bugs/watch-passes-across-a-loss.md)
- [Retired passwords and removed users kept their access](bugs/withdrawn-users-keep-access.md)
- [The limit on work refused what the manual allows](bugs/work-limit-refuses-legal-transactions.md)
- [A conditional write took effect on the old cluster after a switch](bugs/write-lands-on-the-old-cluster-after-a-switch.md)
- [A user with the right to write could write to a standby](bugs/writer-uses-a-mirrors-term.md)
- [After a spell of slow disks, every write was refused for 3 s more](bugs/writes-refused-after-disks-heal.md)
- [A starting node refused writes for a standstill from before its port opened](bugs/standstill-before-the-port.md)
- [A node took one word for which cluster it is in](bugs/wrong-cluster.md)
- [A zone's restart gets about 1% of writes refused](bugs/zone-restart-refuses-writes.md)
- [`node adopt` took stale files, since all store files of one length had one checksum](bugs/adopt-accepts-stale-files.md)
- [A backup with most entries cut out was restored as whole](bugs/backup-misses-entries-that-were-cut-out.md)
- [A bulk load held a short call past its timeout, and the client restarted](bugs/bulk-load-restarts-java-client.md)
- [A closed client held up conditional writes for its whole timeout](bugs/closed-client-holds-conditional-writes.md)
- [Conditional writes kept the values that they had read, and filled the heap](bugs/conditional-writes-keep-every-value-read.md)
- [A delete's release could name another key](bugs/delete-keeps-the-callers-key.md)
- [A node of a dropped authority went on receiving data and voting](bugs/dropped-authority-keeps-its-node.md)
- [A disk that was given up set the live copies aside](bugs/given-up-disk-sets-the-live-ones-aside.md)
- [A client that had ended its output was cut off after 30 s](bugs/half-closed-reader-is-cut-off.md)
- [An indented PEM file was refused](bugs/indented-pem-file.md)
- [Large collections get errors that no stated limit explains (open)](bugs/large-collections-get-false-errors.md)
- [A migration's cutover succeeded though the sides differed](bugs/migration-calls-unequal-sides-equal.md)
- [A restore brought a finished migration back, and a refused follower ended a running one](bugs/migration-claim-returns.md)
- [The mirror left in the middle of a promotion, and both clusters took writes](bugs/mirror-exits-during-promote.md)
- [A mirror without a cursor missed a loss whose mark was lower](bugs/mirror-misses-a-lower-loss-mark.md)
- [A transaction applied in part when one of its commands passed a limit](bugs/one-key-transaction-halved-at-a-limit.md)
- [In an overload, a sound transaction ended `EXECABORT`](bugs/overload-aborts-a-sound-transaction.md)
- [A connection that pipelined scripts stopped answering for good](bugs/pipelined-scripts-hang-a-connection.md)
- [A loss repeated an earlier one's mark, and the mirror overwrote the last copies](bugs/repeated-loss-mark-rolls-back-standby.md)
- [A transaction on a large collection ended its node](bugs/replay-of-a-large-collection.md)
- [A node gave up its folder's lock as it started](bugs/running-node-loses-its-folder-lock.md)
- [Scans left links that used up a node's files](bugs/scans-use-up-every-place.md)
- [`node adopt`, run twice, asked for `--force`](bugs/second-adopt-asks-for-force.md)
- [`status` blamed a refused certificate on load](bugs/status-hides-a-refused-certificate.md)
- [`changes` was stopped in mid-line, and the next run's first event was lost in that line](bugs/stopped-feed-glues-two-events.md)
- [Connections that never signed in kept every client out](bugs/strangers-keep-every-place.md)
- [One read of a collection that had shrunk ended three nodes](bugs/trimmed-collection-ends-nodes.md)
- [A collection that had shrunk cost every node its whole shard](bugs/trimmed-collection-ruins-the-manifest.md)
- [Two drains waited for each other](bugs/two-drains-wait-for-each-other.md)
- [A saved write left a reservation that held up its key](bugs/proposal-overtaken-by-its-store.md)
- [Busy nodes stop purging, so expired keys fill the index (open)](bugs/busy-nodes-keep-expired-keys.md)
- [After a flood of writes, the survivors seal late (open)](bugs/busy-pair-seals-late.md)
- [A busy partition never seals, and a restarted node never catches up with it (open)](bugs/busy-partition-never-catches-up.md)
- [Every node works for every move, and more in a larger cluster (open)](bugs/every-node-works-for-every-move.md)
- [A disk that another program has filled counts as healthy, on and off (open)](bugs/full-disk-flaps.md)
- [Full disks refuse every delete while an image is written (open)](bugs/full-disks-stop-deletes.md)
- [`import` misses the zeros that a failed `BITFIELD` adds (open)](bugs/import-misses-a-failed-bitfield.md)
- [`rejoin` could not be run again after an interruption, and `switch` then gave a false time](bugs/interrupted-standby-commands.md)
- [After an update of the JDK, a node can't start Lua's process again (open)](bugs/jdk-update-stops-scripts.md)
- [Many writes at once to large hashes are refused as busy (open)](bugs/many-large-hashes-are-refused.md)
- [Subscribers missed messages while nothing failed](bugs/messages-lost-while-nothing-fails.md)
- [A node whose link drops large packets counts as sound (open)](bugs/node-without-large-packets-counts-as-sound.md)
- [A flood of small messages closed connections](bugs/publish-flood-closes-connections.md)
- [A large purge fills the log's queue, and clients' writes are refused (open)](bugs/purge-floods-the-log.md)
- [A transaction's repeat was answered before its time had come](bugs/repeat-of-a-transaction-answers-early.md)
- [A restarted node never gets its redis-py clients back (open)](bugs/restarted-node-gets-no-cluster-clients.md)
- [A rolling restart outruns a client's cache of names (open)](bugs/rolling-restart-outruns-name-cache.md)
- [A script over many long, similar strings passes its limit (open)](bugs/similar-strings-time-a-script-out.md)
- [One slow disk makes conditional writes end uncertain (open)](bugs/slow-disk-holds-its-rounds.md)
- [`status` takes a late answer for an outage (open)](bugs/status-takes-silence-for-an-outage.md)
- [A node takes under 200 TLS connections a second (open)](bugs/tls-handshakes-use-one-thread.md)
- [A node that vanishes from service discovery raises no alert (open)](bugs/vanished-node-raises-no-alert.md)
- [`COPY` of a collection that had shrunk got no answer](bugs/copy-of-a-trimmed-collection-gets-no-answer.md)
- [A node never caught up on a collection that had shrunk](bugs/trimmed-collections-never-catch-up.md)
- [A disk that was given up brought back its map (partly open)](bugs/given-up-disk-brings-back-its-map.md)
- [No script ran where `/proc` is read-only](bugs/read-only-proc-stops-scripts.md)
