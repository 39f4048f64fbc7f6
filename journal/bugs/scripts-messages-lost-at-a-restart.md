# A node's restart, or a full broker, dropped scripts' messages

**Fixed,** by one rule: a message that no broker has taken is sent again, in its order (P5). Neither bug was released.

**Found by** an independent tester (a model), who restarted three nodes in turn under scripts of 1,000 messages. Of about 3,000 scripts that succeeded, 14 and 10 lost all their messages, and the subscribers stayed open. The full broker was found by reading.

| Where the message was | Cause | Fix |
|---|---|---|
| Waiting in the link to the node | A link that went down gave up even what it had never sent | It goes back to the head of its route |
| Back in its route, past its deadline | It would be refused at once, while the next link was still being dialled | It waits while one is, and for one timeout after it came back |
| On its way to a node that stops in order, or waiting there to be matched | The process just ended | The broker gives back all that it has not answered (`Return`) |
| Passed on by that node, but not yet read by the subscriber's process | The same. Or the next broker's messages overtook it, and it was dropped | The stop waits up to 3 s for each process to confirm the return. The route names the broker as a former one, as after a move |
| At a broker that had 128 MiB to match | The broker refused it, and a script's reply can't tell of that | The broker gives it back, and the link sends it again at its next tick |

The cure that had been suggested was only the first row. It leaves up to 1 MiB of messages on the wire, which is two whole scripts of that test.

**Why nothing comes twice or out of order.** A broker ignores a link's later messages until the sender confirms the return, so all from the first returned one are untaken. A return never overtakes an answer, which it could while a full link took small messages ahead of large ones.

**Designs that lost,** by reasoning, unless it says otherwise.
- Closing the subscribers that would miss a message at a full broker. It has no time to find out which patterns match, so it would close every subscriber of any pattern.
- Not reading a link, or matching at once, while the broker is full. It would answer no pings, and lose its links.
- Numbering messages, so that those in doubt at a death can be sent again. Subscribers' processes would keep a number for every route, and what the dead node had answered would still be lost.
- Preferring the broker that has been back longest, when all have just started. Built: `PubSubTest` showed that milliseconds then decide, so routes no longer spread over a new cluster. Subscribers dial again within 0.4 s, far sooner than a next node stops.

**Cost.** A stop can take 3 s beside a paused process that uses publish and subscribe. That overlaps the closing of the stores. A route that has seen a stop adds up to 14 bytes to each message.
A full broker is sent up to 1 MiB again by each process, ten times a second. The protocol has one more message.

**What is left.** A node that dies loses what had been sent to it, as the manual says of faults.

**Tests.** `ReturnedMessagesTest`, with the breaks P5 in `sim/teeth/pubsub.txt`. Eight of its nine tests failed without the fix, and the ninth guards the close. `PubSubTest.orderlyRestartsLoseNoneOfScriptsMessages` restarts real nodes, and failed on the earlier build.
