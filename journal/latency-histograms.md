# Latency histograms

The objective is read p99 under 5 ms and p99.9 under 20 ms, and no metric showed either. `client_tail_seconds` is a histogram of clients' own estimates, with edges at 4.2 and 6.3 ms.

| Question | Options | Choice |
|---|---|---|
| The recorder | Prometheus's histogram, HdrHistogram, or an array for each loop | The array. The first shares its adders among threads, the second has no edge at exactly 5 ms, and either would be a new dependency of the Java client. Neither was measured |
| Who writes | One thread, or any | A Redis port has one, and adds without an atomic. A Java call may be refused on its caller's thread, so a lane's adds are atomic |
| The label | Each command, or six kinds | Kinds. `SET` and `SET NX` have one name and different costs, and 60 commands of 24 buckets would be 1,400 series a process |
| Failures | Leave them out, or time them | Timed, and counted beside. Leaving them out hides timeouts. Quick refusals flatter the histogram, so they have an alert of their own |
| History | In the browser, or in each process | Each keeps 300 steps of 2 s. It reads only counters, so no loop is asked |
| Totals | A node gathers them, or the page does | The page, which already reaches every node. Histories are counted in steps and not in times, so no clocks need agree |

A Redis command reads no clock that the slow log did not. A Java call reads one more. The cost was not benchmarked.

Gateways and Java clients don't send their histograms to the nodes, which would take a new message. So the totals of all three are in Prometheus only.

`INFO` asks every loop. Figures published on a timer would have been simpler, but `redis-cli --stat` straight after a load would then show no keys.
