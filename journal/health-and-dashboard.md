# Health, latency and the dashboard

A new operator could not tell whether pages were within 15 ms or data was at risk. The dashboard showed "7 of 7" nodes while 17 arcs were unavailable, and the metrics blamed a healthy node.
The target: the dashboard, `status` and a metric name each of eight incidents within 15 s, for at most 2% of a page's CPU time. All figures are from six cores of a shared machine.

## Where health is derived

| Option | Outcome |
|---|---|
| The controller | Not built. It cannot report its own outage. |
| Each node reports its part, and Prometheus adds them | Existed, and stays for clusters without a gateway. An arc whose owners are all down is in no part. |
| A function of the answers of all nodes, `ClusterHealth` | Chosen. The command, the HTTP API and a gateway's `/metrics` call it, and the dashboard only formats its problems. Each scrape of a gateway costs one status. |

Slow nodes and late pages are warnings, and leave the health as it is. Otherwise `status --check` would fail at random on a busy machine, and could not gate a rolling restart.

The answers are no snapshot. We polled the status while nodes joined and left under load, and got three kinds of false outage:

| Rule for the voters of an arc | `unavailable` | Why it was wrong |
|---|---|---|
| The nodes that report a voting replica | 1 of 81 polls | The old owners answered after their removal, and the new ones before their admission. |
| The owners among the leader's live voters | 2 of 507 | We guessed that its membership was ahead of its applied owners. That can happen, but was not the main cause. |
| The leader's live voters | 7 of 384 | They lack each follower until it has acknowledged a new leader or membership. |
| The larger of those and the voting owners that it reaches | 0 of 827 | Chosen. Six polls were `degraded`, for arcs that were electing. |

## Who measures latency

A node starts its clock when it reads a request, so it misses the time in sockets, hedges and retries. With two zones frozen for 80 ms of every 250, the frozen nodes measured a read p99 of 4 to 15 ms,
the healthy ones 53 and 58 ms, and the client 138 ms. So clients report histograms to the nodes. An optional field of `RequestFrame` would have been free, but a node reads the call id from its first bytes.
A report is therefore a request, which shares the packet of a read or write about every 2 s.

The nodes keep five minutes of these, and every status carries them, so a dashboard that is opened during an incident has its history.

## Who is slow

A node compared its round trips with those of its peers. Zones that freeze together send nothing to each other meanwhile, so only the healthy zone saw long round trips. It found itself slow,
and gave all its leaderships to the frozen zones. Heartbeats now say how late the sender's timers run, and a node does not blame itself for that; `SlowLeaderTest` lost 11 of 21 leaderships before, and none now.

The status attributes each delay before it compares. Late timers are pauses. Of the round trips, a node's own part is half of two sides of a triangle minus the third, which also finds two delayed zones.
The reference is the lower quartile, because the median node may be slow. Triangles alone would have blamed the healthy zone for the freezes again.

## Time to name an incident

`IncidentsIT` with `-Darcstore.freezeMillis=80`: six nodes in three zones, 200 calls/s, Chromium, and a load average of 65 to 100. The worst of three runs, in seconds; the first run ended before the blocked migration.
The time of `status` includes the start of its JVM.

| Incident | Dashboard | `status` | Metric |
|---|---|---|---|
| One dead node | 2.0 | 4.4 | 0.5 |
| Two dead nodes | 0.6 | 2.1 | 0.2 |
| A dead controller | 2.1 | 3.5 | 2.1 |
| A slow node | 5.2 | 6.2 | 1.3 |
| Two slow zones | 5.0 | 6.0 | 4.6 |
| A blocked migration | 2.0 | 3.7 | 1.6 |
| Pages over budget (one run) | 1.5 | 1.7 | 0.4 |
| A hung gateway | 6.3 | 5.2 | 5.0, as a failed scrape |

Only the run with `-Darcstore.isQuiet=true` waited for pages within budget first, and the machine's own noise may have helped it. The controller died with the second node.
A fourth run, with freezes of 300 ms and beside another test cluster and a build, took up to 7.2 s on the dashboard and 13.3 s for `status`. A paused node of an idle cluster was named after 2 s.

## Cost

Each thread writes its own counters. A read costs 40 to 49 ns with its sample of hot roots, against 60 to 70 ns for the shared Prometheus histogram that it replaces, on one thread and on four. A page costs about 200 µs.
At 1,000 pages/s per node, with a scrape every 5 s, 44 of a node's 2,543 samples of Java code were in monitoring: 0.7% for recording, and 1.0% for the scrapes. Kernel and native time are not in that total. We did not compare whole runs.
