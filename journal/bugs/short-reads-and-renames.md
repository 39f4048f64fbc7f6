# Five things that the engine took for granted

**Found by** models reading the code. None was seen on real processes, and each was then shown by a test.

| Assumed | What would happen | Fix | Test |
|---|---|---|---|
| A short read is the end of the file | A control file counted as damaged. The stores' own reader already checked | `ChannelFile` reads on until an error or the true end | `RingTest` |
| `io_uring_enter` fails only with `EINTR` or `EAGAIN` | `ENOMEM` or `EBUSY` stopped the node | It is tried again after 0.1 ms | `RingTest` |
| A refusal of direct I/O says "Invalid argument" | In another language the node would not start | `Channels` tries the first file with and without | `ChannelsTest`, which is as new as the class |
| A power cut leaves a rename done or undone | One file became two spare ones, or was wiped under its listed name. A control file went missing, or was then overwritten in place | Recovery deletes unlisted names whose label another file shares. `SavedFile` first deletes or renames a leftover draft | `TroubleTest`, `SavedFileTest` |
| Only a new key takes room in the index | Overwrites that add an expiry or a wide version could take a 6 GiB index past the 8 GiB that it can address, on all three replicas | They are refused a quarter past the budget, and copies a little later | `TroubleTest` |

The first fix also failed a read that ended before the length that the file once had. Healthy nodes then logged disk errors, most likely as the scrub read a run that was being freed in steps.

**Cost.** An enlarging overwrite that is refused may end `UNCERTAIN`, since admission doesn't know its shape. A rename that loses both names was [dealt with later](rename-loses-both-names.md).
