# Giving a busy loop its core

After a kill, 85 to 90% of the slowest reads' time went in the queues of the one or two loops that hold the hottest keys. Meanwhile those loops had only 61 to 78% of their cores.
With the collector at nice 13, not 5, a rebuild's p99 fell from 28 ms to 13. Holding slices back on a late loop took off another 15 to 24%.
