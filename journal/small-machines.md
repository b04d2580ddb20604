# Small machines

Figures are result p50 / p99 in ms at 300,000 requests a second, from single runs of 10 to 20 seconds, mostly with 200,000
accounts, on the machines of [the manual](../docs/machines.md). Repeats differ by 15% at the median and by more in the
tail, so they rank options only roughly. The floor was 4.5 / 10.5.

## Pacing

On one host every turn writes what it has. Here a leader then sends 12,000 packets a second, and the tunnel takes more CPU
than the process. With 2 cores each and no pacing, the result was 27 / 312.

| Small layout, 4 cores | |
|---|---|
| No pacing, two runs | 7.1 / 17.3 and 7.1 / 15.4 |
| Each link at most every 1 ms | 7.5 / 14.1 |
| An eighth of the round trip, and 0.5 ms between batches | 5.1 / 11.4 |
| A quarter of the round trip, stretched beyond three busy links (kept) | 4.9 / 11.7 |

| A machine for each shard | |
|---|---|
| Stretched beyond three links (kept) | 7.3 / 50.6 |
| Beyond one and a half | 8.6 / 24.6 |
| Three, with faster state machines and 2 million accounts | 6.6 / 13.5 |
| The same with huge pages for funds | 7.0 / 15.1 |

A fixed gap is paid at each of six hops, and would be wrong on a fast network. Timing the write does not find the cost,
which falls in the tunnel's process. The kernel's round trip does, and needs no setting. Pacing lives in the runtime,
below the protocols, so clients get it too; the simulator sees it as any other delay.

The wrong guess was that packets also made the venue layout's tail. The acknowledgement had the same tail, and the
leader's profile showed 47% of its Java time in table look-ups.

## Few suppliers

Forty processes that hold two shards each form a ring, and 20 of them cover every shard. Each consumer finds such a cover,
and the next consumer the other half. Consumers that preferred the leader also all fell back on the same follower, which
then served two thirds; they now split. Both went in together with pacing, and were not measured apart. On three matching
machines the cover is uneven: one sends 36 MB a second, one 16 and one nothing.

## TLS

| | | The generator's own lag, p99 |
|---|---|---|
| None | 4.8 / 9.9 | 0.1 |
| BoringSSL (kept), two runs | 4.9 / 11.7 and 5.6 / 14.6 | 0.2 and 0.1 |
| The JDK | 5.7 / 16.4 | 7.0 |

The providers are within the noise of each other at the median. BoringSSL is kept for the tail, and because it needs no
warming up in a process that has just restarted. Only the cluster depends on it and on Bouncy Castle, which makes the
certificates; the client gains no dependency. Client certificates were left out, since each connection already proves a
secret, and tools would each need a key.

## One path or two

The runs from here on are later, with a separate generator, and a floor of about 6 / 15. They use the default traffic, in
which one pair has a fifth of the requests.

With two paths, shards read from both followers and gateways from both twins, and the first to bring an entry wins. It is
built in commit 60ceb9c.

| p50 / p99, and the longest gap | One path | Two paths | One path that leaves a slow copy (kept) |
|---|---|---|---|
| Small, two runs | 6.7 / 15.2 and 6.6 / 13.7 | 6.5 / 12.3 and 7.3 / 18.4 | |
| Small, a matching machine 15 ms away | 21.4 / 54.0 | 7.3 / 23.7 | 7.8 / 15.0 |
| Small, a matching machine cut off | gap 119 | gap 52 | |
| A machine for each shard | 8.1 / 14.5 | 9.6 / 17.1 | |
| Packets a second into a gateway, small | 11,600 | 14,700 | |

The guess was that two paths would gain nothing. They won clearly with a slow machine, but only because a stream left its
copy when that was 40 ms behind and no sooner. Once it left at 8 ms, one path did as well, without the 1.5 ms that the
extra packets cost a large cluster. Two paths would still halve the gap for a dead matching machine, but the funds leader's
gap is three times as long, and they do nothing for that.

## Merging by time, or a quorum for each shard

Only merging by time is built in Kestrel. Both were timed on real machines as bare chains of hops and syncs, which do no
other work (`bench/prototypes/ordering.py` in commit 5f8079a). Three partitions had 70, 20 and 10% of the requests, and the
faults struck the last one's leader.

| p50 / p99 | By time (kept) | By quorum | By quorum, the other partitions only |
|---|---|---|---|
| All well | 3.0 / 6.3 | 4.2 / 27.5 | |
| The leader 20 ms away | 22.9 / 35.6 | 5.1 / 27.3 | 4.9 / 10.9 |
| The leader stopped for 300 ms | 3.6 / 530 | 4.6 / 9.9 | 4.5 / 9.4, at most 18.5 |

The 27.5 was a noisy run: the last row's p99 is nearer the truth. The 530 includes the Python shard's catching up.

A quorum costs 1.2 ms, or 40% of this chain, always, and wins whenever one partition is ill. That is a real loss for merging
by time. It stays because the default is one partition, where a quorum gains nothing; because with a quorum the others
trade against orders whose owners cannot cancel; and because shard logs could no longer be recomputed, so each of 40 shards
would need three members and elections.

## From 900,000 to 3.5 million a second

| Limit | Removed by |
|---|---|
| One generator, and market makers that all fell into one partition | Generators that join a `bench` |
| Every leader and gateway read every shard's whole log, so partitions added work to each other | Digests: other partitions' entries are cut down to the requests that traded |
| Generators stalled for 100 ms each second, which alone made the p99 128 ms. Growing the heap touches new memory, which is slow on these machines | Reused chunks, and a heap that is touched at the start |
| The first shard's process was 75 to 90% busy: 41% matching, 14% making digests. One run at 3.1 million collapsed to 2.4 | Two processes to itself (55% busy), and a larger cache of digests, so that consumers which fall behind still share them |

A filter by account at the shard would suit any client, but costs the busiest thread a decoding for each gateway. An entry
has just two forms by partition, whole and digest, so it is decoded once. Empty digests are still sent, because a resuming
client's cursor may name any entry. The collapse was not profiled, and both of its remedies went in together.

## Relays

Relaying streams would have needed a cache of each log on the relay, and would have left heartbeats and pins as they were.
Tunnelling whole links changes no protocol, and covers everything. It costs 3.8 ms at the median with 40 matching machines
and 4 relays (12.0 / 23.7 against 8.1 / 14.5), so small clusters go without. The 203-machine cluster was not tried without
them.

## Beside a quieter floor

Later machines had a floor with hardly any tail, so Kestrel's p99 halved and its ratio still got worse. These are all the runs before
the manual's, of 60 seconds with 2 million accounts. The three at `4780d50` ran at once, on three sets of machines.

| Layout | Commit | Seed | p50 / p99 / p99.9 | Floor p50 / p99 | Ratio |
|---|---|---|---|---|---|
| Small | `9fd6a07` | 667277605 | 5.0 / 19.2 / 51.1 | 4.8 / 5.8 | 1.04 / 3.33 |
| Small | `4780d50` | 941504044 | 4.8 / 10.7 / 23.1 | 4.9 / 90.3, a disturbed run | 0.99 / 0.12 |
| Small | `4780d50` | 107459122 | 4.1 / 8.0 / 11.3 | 4.2 / 5.7 | 0.97 / 1.41 |
| Small | `4780d50` | 7651475 | 4.6 / 8.7 / 12.6 | 4.3 / 6.2 | 1.06 / 1.40 |
| Venue | `ff6ccce` | 544661117 | 6.4 / 11.3 / 14.8 | 4.4 / 6.5 | 1.47 / 1.76 |

The manual's seeds are 4980586, 392578328 and 293115160. In the first row the acknowledgements' p99 was only 8.1, and results stopped
three times for 50 to 65 ms. The guess was garbage collection. The next run had one such stop, and its logs showed no pause over
12 ms during the traffic, so the cause is not known.

A repeat of the manual's faults at `4780d50`, seed 986144229, had gaps of at most 267 ms for one machine.

## 0.3.0 against 0.2.0

**T13 is missed by both versions here, and "nothing is slower on 4 cores" is not shown.** With 2 million accounts the new code's median was worse in
every run, by 0.6 to 4.4 ms. With 200,000 it was better in two runs of three. Runs of one version differ by nearly as much, and no cause was found.

Only ten machines could be had, all of 4 cores, on shared AMD EPYC hosts (Zen 5), with TLS. So both settlement twins and the spare
shared one, and one ran `bench` with no separate generator. Each run had a new cluster, in this order:

```sh
./kestrel bench --dir k --check-later --ramp --rate 300000 --seconds 20                      # 2 million accounts
./kestrel bench --dir k --check-later --ramp --rate 300000 --seconds 15 --accounts 200000
```

New is `4a62f885` and old is `cb4fad6`. Between is `6bdb6860`, which has most of the release's fixes and none of its work on speed.

| Accounts | Version | Seed | p50 / p99 | Floor p50 / p99 | Closing checks |
|---|---|---|---|---|---|
| 2 million | New | 741786683 | 8.6 / 108 | 5.5 / 126, disturbed | Cut short |
| | Old | 927278904 | 7.0 / 17.7 | 5.6 / 260, disturbed | Cut short |
| | New | 916319123 | 11.4 / 24.2 | 6.6 / 367, disturbed | Cut short |
| | New, with `--stages` | 386744230 | 9.8 / 67.0 | 6.0 / 9.7 | Cut short |
| | Old | 312485940 | 8.0 / 24.0 | | Cut short |
| 200,000 | New | 205988562 | 12.1 / 294, with 241,552 refusals | 7.0 / 13.7 | Cut short |
| | Old | 602380658 | 10.6 / 29.7 | 6.5 / 13.8 | Cut short |
| | Between | 201089167 | 13.4 / 34.3 | 6.1 / 11.1 | Cut short |
| | New | 655253860 | 9.9 / 25.5 | 6.3 / 11.1 | No violation |
| | Old | 571721878 | 11.5 / 38.3 | 6.3 / 11.2 | Cut short |
| | Between | 141857620 | 11.1 / 85.1 | 5.9 / 10.3 | Cut short |
| | New | 668671954 | 9.5 / 25.9 | 6.0 / 10.4 | No violation |
| | Old | 864041225 | 11.0 / 39.5 | 6.2 / 10.6 | No violation |

The best new runs are 1.6 times the floor's median and 2.3 times its p99. What weakens the table:

- The runs followed a timetable that left the checker too little time. One that was cut short has its latencies, but its answers were **not checked**.
- The first three floors ran just after gigabytes were freed, which [stalls this network](sick-machines.md#the-gap-every-10-s). The others ran after the traffic.
- Fault tests ran on other machines of the same network meanwhile. The p99s of 108 and 67 ms each came with one gap of about 90 ms.
  In the second, the wait came before the leader's decision, and no collection on funds or the gateways took over 8 ms.
- The run with refusals began while some machines were still installing a build. Whether that caused them is not known.
- The runs are short, so compiling is part of them. That may be why fewer accounts, which are funded sooner, gave worse figures.

The leader is the place to look. Its loop was 74 to 81% busy in the new code and 71 to 81% in the old, while the followers' fell from 54-69% to 45-56%.
So the cheaper state machine has not freed the leader on 4 cores, where it has no second thread. The acknowledgement took 8.4 ms of one result's 9.9.
`--stages` could not divide that further: it compares clocks of different machines, and gave one stage a negative time.

Not measured: 2 cores, funds on 8 cores, and T17.

## The paces, as built

Each batch wakes a dozen threads. So from about 400,000 requests a second, a leader that does not [poll](../docs/storage.md) keeps batches up
to 0.6 ms apart, unless a thousand requests wait (`BatchPacer`). On one host, one follower feeds the awaited twins, and is sent to first. The other feeds the standbys, and hears of a commit up to 2 ms later.

A busy loopback link between two of the cluster's processes moves to shared memory, unless it uses TLS (`MemoryPipe`). Its socket stays, to wake a reader that sleeps
and to tell of the peer's end. The memory is read only within 20 ms of such a signal, so cutting the socket still cuts the link. Clients always use sockets.

On small virtual machines a packet costs far more than its bytes. So a busy link is written at most four times in its
measured round trip, but at least every 0.4 ms; while more than three links of a process are that busy, their gaps
stretch to keep its writes constant. With several partitions it writes three quarters as often, and as its loop gets busy, down to a quarter. An idle link is written at once. Loopback, links with a round trip under 0.2 ms, and
systems without epoll are never paced. A connection to another host within 20 ms uses Reno, whatever the host's default congestion control.
Each consumer also takes the shards' logs from as few processes as it can.

A stream that a client waits on leaves a copy that is 8 ms behind another four times in a row, and stays away for 30 s.
