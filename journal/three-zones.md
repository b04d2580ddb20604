# Two million a second over three zones

## The question

Written before any machine was borrowed. One host cannot answer it: loopback is never paced, its packets are nearly free, four groups' syncs share one disk there, and 32 cores do not hold both the cluster and its generators.

**On machines of 4 cores in three zones, at 2 million requests a second: what is the latency beside the floor and 0.5.0, how few cores carry it, and how long is the gap when a zone with leaders, or one partition, is cut off? What limits each?**

The smallest cluster that answers it is the one that `init --rate 2000000` lays out, 30 machines, with 8 generators and a checker. Smaller layouts use some of the same machines.
The highest rate needs more generators, so they are added for that run alone.

## A second question

**Do 250 hosts, as namespaces of one machine, start, trade and pass the replay storm, and what grows faster than their number?** On the shared development host 64 took a minute to start, and 250 would have taken all its cores for minutes. It takes one idle machine of 32 cores.

## The runs

Each figure is one run, on virtual machines of 4 cores with TLS, no added delay between zones, and `cache_bytes` of 32 MiB. The layout has four partitions on 120 cores.
The checker takes under a million requests a second, so **only run 877885056 was kept until its closing checks**: 162 million requests, both cuts, no violation. The others showed none as far as they were checked.

| Machines; the floor at 300,000, p50 / p99 | Build, seed | p50 | A zone is cut: longest gap | After it returns | A partition is cut: the others' gap |
|---|---|---|---|---|---|
| Up to 46% stolen; 8.8 / 42 ms | As first landed: 166062894, 729619297 | 20 ms | 0.6 to 7.5 s, and a backlog that stayed | Three of five leaders handed over | 0.6 to 6 s |
| Quiet; 5.8 / 11.7 ms | `899c592f`, 685524470 | 20.5 ms, faults included | 661 ms, no refusal, 7 s to drain | 2.4 s | 66 ms, no refusal |
| The same | 0.5.0, 31695069 | 26.5 ms, faults included | 444 ms | 865 ms | No result at all |
| Up to 59% stolen; 17 / 39 ms | `8b4f8991`, 877885056 | 46 ms before the cuts | 860 ms | 649 ms, four more handovers, 34,250 refusals | 502 ms. It fell up to 29 s behind for the rest of the run |

The two medians on quiet machines do not show a gain: 0.5.0's includes the time in which nothing traded.

**Ten minutes were not reached.** On the busy machines (floor 16 / 44 ms, seed 51974793) it fell 3% short from the 25th second, with gaps of up to 684 ms. It was ended at 90 s, since the checker's backlog grew by 10 GiB a minute.

The first runs found what the simulator had not, since it has no load:

- A gateway held a whole key when one partition's link was full. It now holds only what goes to that partition.
- A new leader of the order log took one partition's backlog before another's. It now goes by time.
- [Healthy leaders handed over](bugs/returning-zone-deposed-healthy-leaders.md), and [clients returned too early](bugs/clients-returned-to-a-gateway-that-was-behind.md).

## What limits each

| Aim | Got | Limit |
|---|---|---|
| 1.4 times the floor | 3.5 times | A result takes eight hops and three syncs, where the floor has six and two, and each link is paced. Pacing faster collapsed within 10 s: packets cost these machines too much |
| 80 cores | 120 | On 80, two partitions carried 1.4 to 1.6 million, since a leader takes about 800,000. Three carried 1.37 million on busy machines (982585343) |
| A zone's loss in 400 ms | 661 ms, which is worse than 0.5.0 | The election takes 250 ms. The new leader then ran at 35 to 65% of the rate for 4 s, probably while its code compiled |
| A partition's loss in 300 ms | 66 ms on quiet machines | Met there, and not on busy ones |
| 7 million a second | No rate within a p99 of 100 ms | Ten partitions on 224 busy cores answered 4.73 of 5 million at 113 / 1,240 ms (921439963), and 3.39 of 3.5 million at 44 / 1,352 (943080040). The order log's leader sent 139,000 segments a second. These runs cannot tell that from the stolen time |

## Many hosts

`verify/many-hosts`, on one machine of 32 cores. The two smaller runs shared it. All passed their checks.

| Hosts | Start | Connections; most at one host | Idle packets a second; most at one host | Memory | Replay storm |
|---|---|---|---|---|---|
| 64 | 29 s | 402; 40 | 19,313; 1,230 | 9.3 GiB | 15 s |
| 125 | 30 s | 679; 56 | 31,192; 1,516 | 17.3 GiB | 31 s |
| 250 | 50 s | 1,219; 75 | 54,857; 1,918 | 34.3 GiB | 44 s |

None of these grows faster than the hosts. In the largest storm (seed 711287411) the longest gap was 20 s.
