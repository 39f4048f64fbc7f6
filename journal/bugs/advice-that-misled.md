# Advice and checks that misled the operator

**Found by** independent testers (models) of the operator's tools and of the release, and in the runs on many machines.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the upgrade from 0.3.0, `status` said that any node can go back | It said so whenever an upgrade was unfinished | At the first cluster version it names 0.4.0 as the limit | `ReleasedDataTest` |
| `status` advised a larger `index` where memory had shrunk it | Only the node knew | A node's report says whether the setting, memory or its shards limit the index | `ShrunkIndexIT` |
| A client that was short of CPU said that the replicas are overloaded | Its windows go by round trips, which include its own delays | The refusal names both causes, since round trips can't tell them apart | `OverloadTest` in `client` |
| `server --check` passed missing TLS files, and an open address without security | It only parsed the file | It loads them as a start does | `HostIT` |
| After `accept-loss`, `status` advised checking the way to "node #0". A developer (a model) saw this one | The id that stands for nobody was listed among those yet to answer | It is left out | `SecondLossScenariosTest` |
| One copied folder beside two restarts: `status` named all three for `accept-loss`, and spoke of lost writes. The fault harness takes only harmless advice, so `ShortRunIT` could time out. A developer (a model) saw this one | The advice for copies never asked whether the others had only restarted | It ends as beside any lost disk. The harness did not change. A mere kill no longer asks for the command, but a power cut does | `OldCopyScenariosTest` |
| `seeds = ,` passed | Splitting it gave no seed to object to | An empty list is refused | `NodeConfigTest` |
| A killed `restore` left its copy of a piped backup | The copy was deleted at exit | It loses its name when it is opened | `ImportIT` |
| The JVM did not start if an `@file` in `JDK_JAVA_OPTIONS` chose a collector | The launcher filters only the variable | It turns the other collectors off. Copying the file into the variable would have had Java print any passwords in it | `HostIT` |

**Cost.** `server --check` must be able to read the node's security files. It still prints the settings first.
