# Behaving on real hosts

These faults had one cause: the code assumed a kind host. Each was shown on the programs of 0.3.0, except the long stop, which was found by reading.

## Names

With DNS down, a 5 s network cut stopped every node until DNS returned. Each dial looked its name up again, and used only the first address.

| Option | Verdict |
|---|---|
| The JDK's `networkaddress.cache.stale.ttl` | One line, but the Java client can't set it in its application's JVM. Not run |
| Dial the last address at once, and look up behind it | After a pod's restart the first dial goes to a dead address. Not built |
| Look up first, and fall back after a failure or 200 ms | Chosen. With working DNS nothing changes |
| Save addresses in the folder or the map | Would let a node start during an outage too. It is a second fault, and left open |

The first design let any link use an old answer. But a new client whose seed name has been moved to another cluster would then settle on the old one. So only a link that knows its cluster falls back, and the handshake checks that.

Trying a name's addresses in turn costs 1 s for each that drops packets, and 10 s for each that accepts and stays silent, which outlasts a tool's patience. So whole handshakes race, 100 ms apart.

## Mappings

Advising each 2 MiB split the index's mapping, and Linux joins pieces only if their advice and their `anon_vma` are the same. Writing a word into each 64 MiB stretch had given 10 to 53 mappings for 512 MiB, from 158 to 232.
Now the whole reservation starts with the advice that pieces end with, and only its first byte is written, so every stretch joins the one before. `SlabsTest` finds one mapping for 256 MiB.
With huge pages set to `always`, the first 16 MiB no longer get them. That was not measured.

## Memory

Refusing settings that don't fit would stop nodes that ran well at 0.3.0, since the default `index` is a limit that most never reach. A warning alone leaves the kill. So the cache shrinks first, and the index only after it.
In a cgroup of 700 MiB with `cache = 1GiB`, 768 MB of writes got a node of 0.3.0 killed. It now peaks at 424 MiB, with a cache of 57 MiB.
The heap is touched at the start, so 16 shards took 1,920 MiB in any container. It now gets a third of the memory at most. The reserve of 192 MiB and a sixteenth is a judgement. [Room for floods](bugs/no-room-for-a-flood.md) comes on top.

## The log and the exit

A full pipe held `System.err`'s lock, so the last message and the log's shutdown hook waited for ever. A queue alone would lose the last lines of every crash. So a write waits a second for its reader, and none waits after that until the reader is back.
What the JVM itself prints, as when the heap is full, does not go this way.

A stop's three waits added up to 32 s. Shortening one would have cost the usual case its seal or its cache, so the whole has one limit of 25 s.

## Options in the environment

A second collector, or `-Xmx` below our `-Xms`, kept the JVM from starting. Unsetting the variables would drop trust stores and agents, and obeying a host-wide `-Xmx64m` would end a node at its first load. So only collectors and sizes are taken out.
