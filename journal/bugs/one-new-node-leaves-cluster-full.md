# One node added to three full ones left some full

**Found by** an independent tester (a model) of the disks.

**How it showed.** Disks of 80, 80 and 72 MiB filled, and one roomy node was added. Minutes later one or two old nodes were still full, and in two runs of four, writes stayed refused. No read was wrong.

## The reserve counted files, not bytes

A store is full while it lacks one of six blank files and has no free space to make it. Files that were made under fast writes are several MiB each, so one node was full with 17 MiB in blank files.

**Fix.** A full store gives back the end of a large blank file, just enough to make those that it lacks. It keeps the bytes that it always kept, and room to clean its fullest segment.
Deleting the file instead would let another program take one that deletes depend on.

**Test.** `DroppingTest`. Of its seeds 11 to 69, 21 failed before and none after.

## Two full nodes waited for each other

A leaver kept its copy until every member was whole. Each of two full nodes was still a member of what the other had given away, and had no room to become whole.

**Fix.** A full leaver drops its copy once one member is whole and the other two have good disks that just lack room. Every acknowledged write is then on two members: the newcomer had all at its promotion, and one of the two that stayed had acknowledged it.

**Tests.** `FullClusterTest.soDoesOneNewNodeWhereZonesLetItRelieveThemAll` and `FullLeaverScenariosTest`, with breaks in `sim/teeth/full-disk.txt`. The tester's case passes on real processes, also with three equal disks.

**Cost.** One more byte in a holder's answer. Until the full member catches up, some writes have two copies, where the leaver's made a third.

## Nothing moved in the simulator

Its nodes are in three zones, so a new node can relieve only the one in its own zone. That move waited, since a member in another zone was full and behind, and a swap needs both that stay to vote.
It would not have ended the shortage: each zone holds a copy of everything. The manual now says to add a node to each full zone.
