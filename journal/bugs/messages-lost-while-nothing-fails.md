# Subscribers missed messages while nothing failed

**Found by** an independent tester (a model), on real processes, before publish and subscribe was released. In each case the subscriber stayed open, and was told nothing.

Most had one cause: a timer or a full buffer was taken for a fault. Now each waits for the event itself, and only a link that goes down ends the wait.

| How it showed | Cause | Fix |
|---|---|---|
| Up to a quarter of successful scripts' messages never came, beside large messages | A full link refused at once, and a script's reply can't tell of that | Requests wait in their link, in order. A script's is *patient*: neither its deadline nor the process's limit refuses it |
| A subscriber that was 8 MB behind on a slow link missed 77 of 160 | A link with 1 MiB unsent is not read, so the broker heard no heartbeat, and closed it | A peer that takes bytes meanwhile counts as heard (`Link.isPeerCatchingUp`) |
| `node remove` cost a subscriber that was a second behind 37 messages | A route gave its old broker 100 ms. The new one's messages then overtook the rest, which were dropped | Messages name the route's former brokers. The subscriber's process holds them until each has answered an empty request, which comes behind its queue (`Arrivals`) |
| Beside 100,000 new subscriptions, one was confirmed and missed 14 messages | It was confirmed after 3 s, whatever had happened | It waits for each broker that is up. A batch is 64 KiB, and no longer 256 topics |
| A Java subscriber whose user was removed was deaf for ever | A refused password counted as any fault | It closes the subscribers of that link. So does a greeting with fewer rights than the last |
| With 5,000 patterns, a burst cost other nodes' subscribers thousands of messages | The broker matched a whole read in one turn, answered no ping, and lost its links | It matches a slice at a time, and refuses what has waited 0.5 s (`Backlog`). A request that has timed out keeps its room until it is answered |
| Three paused subscribers got large messages of other channels refused | A node's broker and messenger shared a loop, and so its buffers | Each has a loop |

A broker also closed a link that had no room for an answer. The answer now waits.

**Designs that lost,** by reasoning.
- Closing a subscriber whenever it drops an overtaken message, or its link goes down. A node's pause would then close other nodes' subscribers.
- Having a route wait until its old broker's queues are empty. Publishers would wait for the slowest subscriber.
- Reading a broker's links however full they are. Nothing would bound its answers.

**Cost.** A node has one more thread, with up to 64 MiB of buffers, and up to 128 MiB of messages that wait to be matched. A process holds up to 16 MiB for former brokers, and past that closes the subscribers.
A route that has moved adds up to 14 bytes to each message. A script's reply, and a subscription, can take longer than the timeout on a slow link. A wrong users file on one node closes the Java and gateway subscribers that it refuses.

**Tests.** `BusyPubSubTest`, with its breaks in `sim/teeth/pubsub.txt`, `PublicationsTest`, `LimitsTest.aClientThatIsNotListenedToIsCatchingUpOnlyWhileItReads`, and `PubSubTest.processesThatNeverReadGetNobodysMessageRefused` on real processes.

## Nothing bounded the patient messages

An independent tester (a model) found that the same day, also before the release. The fix had relied on a connection's memory to bound them, and that failed twice.

| How it showed | Cause | Fix |
|---|---|---|
| On a slow uplink, scripts of 5,000 tiny messages took a gateway's live heap from 10 to 687 MiB. With 512 MiB, it exited | A connection counted about 30 bytes for a message whose objects took about 900 | They stay packed, as they are counted. A loop unpacks and sends 8 MiB at a time, at 1 KiB more for each (`PublishOrder`). The heap now stops at 27 MiB |
| Beside 5,000 patterns, 200 of 449 successful scripts' messages were lost, and `PUBLISH` was refused for minutes | A message that had been sent timed out, so its script's reply left and the next script ran. The broker's backlog filled, and refused them | A link has at most 1 MiB of them unanswered, timed out or not. The rest wait, and so do their scripts' replies |

**Designs that lost,** by reasoning.
- Only counting 1 KiB for each message. Scripts that have already run would pass the hard limit, which closes their connections and forgets the room of their messages.
- No deadline for a message that was sent. One paused node would hold up the reply of every script that publishes through it.

**Cost.** Scripts now go at their broker's pace. In the second case, 35 of the 50 clients gave up after 60 s without a reply. A process sends a node 1 MiB of scripts' messages, or one larger one, in a round trip.
A connection that the server closes loses the messages that still wait, with the reply.

**Tests.** `ScriptMessagesTest`, `PublicationsTest.aScriptsMessagesAreKeptPacked`, and `BusyPubSubTest.aBrokerIsSentFewOfScriptsMessagesUntilItAnswersThoughTheyTimeOut`, with its break.

## A stop dropped the replies that waited for them

Another independent tester (a model) found that in the fix above. With over 7 s of messages waiting, a gateway that got SIGTERM exited without answering 18 of 20 applied scripts. The manual says that such commands may be sent again, which would apply them twice.

**Cause.** A stop counts on every command having its reply within one timeout, and a script's reply now waits with no deadline.

**Fix.** When a stop's replies are overdue, after 3 s, scripts get theirs without waiting for their messages. **Cost.** The messages that still wait are lost, as they would have been at the exit.

**Test.** `ScriptMessagesTest.aStopWaitsOnlySoLongForThemBeforeItSendsTheScriptsReplies`.

## A node's restart drops them: open

The same tester restarted three nodes in turn, under scripts of 1,000 messages. Of about 3,000 scripts that succeeded, 14 and 10 lost all their messages, and none did without restarts.
By reading, `BrokerLink.onDown` gives up even the requests that it never sent. The cure to try is to hand those back to their route. It has no test yet.

## Not shown, and not mended

A broker still drops scripts' messages past 128 MiB. Each process can add about 1 MiB of small ones, or 3 MiB of the largest, to 64 MiB of plain ones. So that takes over 20 processes.

A messenger still matches a whole read against its own patterns in one turn. With thousands of patterns and a flood that they hear, it could miss 8 s of heartbeats.
