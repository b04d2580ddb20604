# Scaling out

**The problem.** Adding machines stopped paying at about 4 million requests a second, 0.3.0 looked slower than 0.2.0 on 4 cores, and relays had never been compared at a size that needs them.

All runs are on virtual machines on shared AMD EPYC (Zen 5) hosts, with TLS, 2 million accounts and the default traffic. Figures are result p50 / p99 in ms, from single runs.
The same thread took 55% of one machine's core and 90% of another's, so which member leads can matter more than the code. *Checked* means that the run went on to its closing checks
and had no violation. The others were ended after their latencies. The checker had found nothing by then, but at millions a second it is minutes behind.

| Target | Verdict |
|---|---|
| T13, 1.3 times the floor | **Missed**: met on one set of four. The median was within it on three |
| T14, twice the floor with a machine for each shard | Met: 1.87 and 1.82 times |
| T15 and T20, ten partitions at 3 million a second | Met, for power losses and one slow leader |
| T16, 10 s and 300 s | Met: 3.7 s and 29 s |
| T17, 6 million a second within 100 ms | **Missed**: 5 million. Six million was held for 60 s and checked, with a p99 of 534 ms. Only one set of machines was tried |
| Three million on half the cores | **Missed**: 120 cores held 2.5 million |
| One partition on 8 cores, twice `cb4fad6`'s rate | **Not shown**: 500,000 against 450,000 within 100 ms, in coarse steps |
| 1,000 machines | **Not run**. The largest cluster that traded had 112 machines |

## From 4 to 6 million a second

Ten partitions, ten gateways and ten generators. The busiest shard's twins and the checker had 8 cores, and the rest 4, but for one settlement twin.

| Run | Offered | Seconds | p50 / p99 | What limited it |
|---|---|---|---|---|
| Settlement sees only trades; Reno | 4 M | 20 | 28 / 141 | Leaders 71 to 90% busy; up to 28,000 packets a second into a matching machine |
| Writes at 0.4 of their pace | 5 M | 20 | 35 / 186 | Leaders at 89% |
| Also a second thread on 4 cores | 6 M | 20 | Collapsed to 3.8 M | The busiest shard's thread, at 100% |
| Also a helper for that shard (`a8f60136`) and skimmed digests (`a251cc72`) | 6 M | 25 | 34 / 666 | A market maker's sender, at 98%. The shard's two threads were at 52 and 57% |
| The same at the full pace of writes | 6 M | 25 | Collapsed to 3.7 M | Packets, and [false verdicts](#false-verdicts-of-starvation) |
| At a quarter of the pace; generators with the serial collector | 6 M | 25 | **41 / 84** | Senders at up to 86% |
| `7a8dadd1`, seed 619626437 | 6 M | 60 | 38 / 220 | The same |
| Generators with huge pages, seed 541254747, checked (453 million requests) | 6 M | 60 | 42 / 534 | Send lag p99 498 ms |
| `1e30b6ab`, serial collector, beside another run's audit, seed 351420197 | 6 M | 60 | 45 / 386 | Send lag p99 316 ms |
| Generators on the ten machines that had been quickest, seed 843677181 | 6 M | 60 | 44 / 253 | Send lag p99 193 ms |
| The same, seed 712501295, checked (362 million) | **5 M** | 60 | **42 / 73** | Send lag p99 21 ms |

At 6 million no thread of a funds member or of the busiest shard is over about 65% busy, and the other matching loops reach 86%. The tail is send lag. Each market maker sends 420,000 a second from one thread, which also
takes its reports and records them for the checker, and is 85 to 90% busy on the slower machines. Send lag also grows when a cluster pushes back, so the generator's blame is likely and not proved.
Huge pages and another collector did not help it. The next thing to try is recording on a second thread.

Fewer packets cost latency: the median is 34 ms at 3 million a second on ten partitions, and 20 ms at 2.5 million on five. So the pace follows the number of partitions, and one partition keeps the full pace.
A rule by a process's own load was not built, since a leader of the small layout is as busy as one of ten.

## Rate against cores

Each cluster was offered rising rates for 12 s each, after 8 s of warm-up, unchecked. New is `7a8dadd1`, and old is `cb4fad6` on the same machines just afterwards. Cores leave out generators and checker.

| Cluster | Cores | New | Old | What limits the new |
|---|---|---|---|---|
| One partition, 4 cores each | 36 | 0.6 M: 8.5 / 18. 0.75 M: 7.2 / 15. **0.9 M: 7.7 / 19** | 0.6 M: 7.8 / 18. 0.75 M: 12 / 35. **0.9 M: 12 / 54** | Not reached: its leader's threads were at 49 and 45% |
| One partition, funds on 8 cores of slower hosts | 48 | **0.5 M: 7.8 / 16**. 0.8 M: 10 / 204. 1 M: answered 0.8 M | **0.45 M: 20 / 71**. 0.6 M: answered 0.54 M | The leader's machine thread, at 90% |
| Five partitions | 120 | 1.5 M: 16 / 28. **2.5 M: 20 / 61**. 3 M: answered 2.1 M | 1.5 M: 20 / 45. **2 M: 21 / 76**. 2.5 M: 25 / 179. 3 M: 31 / 509 | One leader was overloaded, and then allocated heavily |
| Ten partitions | 220 | **5 M: 42 / 73**, for 60 s, checked | Not run here. It [held 3.5 M on 252 cores](figures-0.2.0.md#rate) | The generators |

Overloaded at 3 million, the new code did worse than the old.

## Faults at 3 million a second

Ten partitions at `7a8dadd1`, seed 139521934, with `--chaos-checks`: checked, 338 million requests, nothing refused, 34 / 84 over the whole run. Each machine stayed away, or slow, to the end.
With no fault the longest gap in five seconds was 59 to 114 ms.

| Fault | Longest gap, ms | Slow for, s |
|---|---|---|
| Power loss: a funds leader | 271 | 0.9 |
| A twin of the busiest shard | 92 | |
| A gateway | 241 | 0.2 |
| Settlement | 66 | |
| A follower | 103 | |
| A leader's link is 50 ms slower | 220 | 1.1 |

When a funds member died, members of other partitions were called sick for 2 s, and one or two healthy leaders handed over. They noticed the death at different moments. `f7fad044` fixes that, and was not run on these machines.

## False verdicts of starvation

A leader was called starved if it waited for a core a quarter of the time while using under a third of the machine. On 4 cores, beside a network tunnel that takes one, that happens with 40% of the machine idle.
At 6 million a second leaders handed over 11 times in 14 s, each to a member with cold code, and the cluster collapsed. At 300,000 it happened three times in an hour.
`7ab3540d` also requires that under a tenth of the allowed cores be idle.

## 4 cores, against 0.2.0

The small layout on four sets of machines, each running the three builds in turn, for 20 s at 300,000 a second, all checked. New is `7a8dadd1`. The floor ran just before each. Other machines were being started meanwhile.

| Set | `cb4fad6` | New, on BBR | New, on Reno (kept) | Its floor | Ratio |
|---|---|---|---|---|---|
| A | 6.5 / 12.9 | 5.9 / 12.6 | 6.0 / 11.1 | 6.0 / 11.6 | 1.00 / 0.95 |
| B | 6.5 / 16.3 | 8.5 / 19.1 | 6.3 / 14.2 | 5.2 / 9.2 | 1.22 / 1.55 |
| C | 6.9 / 19.2 | 6.4 / 12.2 | 8.0 / 18.7 | 5.4 / 9.3 | 1.49 / 2.00 |
| D | 7.9 / 16.8 | 8.0 / 189 | 6.5 / 12.5 | 5.5 / 9.5 | 1.17 / 1.31 |

The kept build's seeds are 308295165, 779902204, 545664517 and 19178871. Its p99 is lower than the old one's on every set, and its median on three. An earlier pair gave 6.7 / 19.7 for 0.3.0 and 5.5 / 13.8 for `cb4fad6`,
with different leaders. No cause was found in 0.3.0's code, and the differences are of the size that a change of leader makes. Funds on 2 cores was not timed.

A leader's loop at this rate is 75% busy without a second thread: 44% of that is its state machine, at about 1.1 µs a request, and a third is sockets and TLS. The second thread did not change the latency (6.4 / 15.4 against 5.8 / 14.1), and
is there for the rate. Writing at two thirds of the pace gave 6.8 / 17.2, and was dropped.

These kernels default to BBR. Reno had the lower p99 in four pairs of five, the fifth being set C; a first pair gave 5.8 / 14.1 against 7.1 / 16.1. That is weak evidence, and the switch [leaves the socket's pacing on](assumptions.md).

## Relays

| Matching machines | Direct | With relays |
|---|---|---|
| 40, of 2 cores | 9.9 / 19.7, checked, beside a floor of 5.3 / 10.8 | 3.8 ms more at the median, [when last compared](small-machines.md#relays) |
| About 100, mostly of 1 core, for 52 shards | 18.7 / 83.5 | **12.3 / 38.5**, checked, with 11 relays of 2 cores |

The relayed run had 92 matching machines, some with two processes, since its relays took machines; the direct one had 105. Each way wins clearly at its size, so neither was removed, and `init` still chooses relays above 48 matching processes.
The direct way is also what a relay itself uses. Without relays a follower's gap between writes grows with its links, to about 7 ms here.

With 480 shards on one host, a follower spent 31% of its thread reading each batch's directory once for every lane. `ab467e82` reads it once.

## Recovery with a machine for each shard

One run of 24 minutes at `7a8dadd1`, seed 532418364, with 3 million resting orders and `--chaos-checks`: checked, 443 million requests, a p99 of 24 ms, and no election. Two matching machines had one core, and the settlement twins shared a machine.

| | Result |
|---|---|
| All 40 matching processes killed and started together, at a fixed time and not the worst one | The last twin was live 3.7 s after the kill. The longest gap was 2.1 s |
| Settlement stopped for 1,205 s, or 361 million requests | Both twins were live 29 s after their start. Nothing was refused, and the longest gap meanwhile was 136 ms |
| The fullest disk | 1.9 GiB |

## 1,000 machines

They could not be had. Asked for 540 more machines of one core, the provider took 15 minutes to start 393, which made 605. The wait, with the other machines idle, used up what the run would have cost, and they were given back unused.
They should have been asked for with nothing else held, and in steps.

The simulator cannot predict such a run: its load is a few hundred requests a second. At 700 machines its busiest relay takes 7,600 packets a second, and a matching machine 200. At 110 real machines and 300,000 requests a second,
relays took 12,000 to 15,000, and a matching process about 1,000.
