# One snapshot went unnoticed beside a lost disk

**Found by** an independent tester (a model) of the core. [Two](../old-copies.md) [fixes](../idle-snapshots.md) narrowed it, and the rest was judged incurable. A checker (a model) of that verdict saw that the store can refuse.

**How it showed.** C dies or is cut off, and B is snapshotted within seconds. A and B take writes. A is wiped, and B is put back. All three served without those writes.
In the same way, [former members revived](../rival-members.md#no-design-cures-the-rest) from one snapshot, one wiped disk and a node that was given up.

**Cause.** Only A could have shown B's age. Without it the disks are those of a power cut that kills A's, and the store chose to heal that by itself.

**Fix.** A member that has restarted, and not caught up since, counts as lost beside another lost disk (`Recovery.hasLostAWitness`). Each replica saves a `Participation`, by which three cases still need no operator:

| Case | Why no write can be missing |
|---|---|
| The restarted disk had left the lost member out, or knew it to be removed | The two shared no later write, unless a new term was opened. [A later term that a peer had reserved](snapshot-past-a-reserved-term.md) ends this case |
| The lost disk had begun its rebuild before the restarted one's last fence | It has not voted since. So a power cut during a rebuild is harmless |
| The third has sealed in the restarted one's last term, or caught up in a later one | It holds their writes |

| Option | Verdict |
|---|---|
| Rebuild only on the word of both others | That was the rule already. Both answer in this history |
| Doubt only if no member ran throughout | Wrong. A third that was cut off runs throughout, and so does the given-up node. `aThirdThatRanOnButWasCutOffIsNoWitness` shows it |
| Trust a third that never lost touch | It pulls every few seconds, so it can still lack the last writes |
| Doubt every restart beside a lost disk | Safe, but any restart in the hours of a rebuild would need an operator |
| Mark a disk that was stopped in order | Would spare a disk that is replaced while the whole cluster is stopped. Not built |

**Tests.** `UnwitnessedRestartScenariosTest`, `RivalMembersScenariosTest` and `RecoveryTest`, with breaks in `sim/teeth/snapshots.txt`. The simulator now also takes its snapshot before the pair has sealed.
Older scenarios that restart a node beside a lost disk now assert the wait, give the operator's word, and still excuse no loss.

**Cost.** A power cut that kills a disk, or a disk that is replaced while a second node is down but not yet left out, now stops that disk's partitions until `accept-loss`. So does removing a node that died within seconds of another's restart.
`status` says why, and that the command loses nothing. No rule can spare these, since they leave the same disks as the loss does. A standing and a saved state grow by about 16 bytes.
The rule is off in a partition while one of its nodes runs 0.4.0, so it needs no cluster version.

**Checked** by a checker (a model) who did not write it. That two snapshots have no cure is sound. They look like a power cut of two nodes, unless the third has seen one of them go further, and no disk is lost to raise a doubt.
