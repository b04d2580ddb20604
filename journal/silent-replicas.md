# Leaving a silent replica

## The problem

A paused twin cost its clients 56 to 70 ms. A stream left its replica only after another had been *ahead* for 40 ms, and heard of that only every 20 ms.
During an election no replica gets ahead, so when a zone was lost these waits came after the election's, one after another. A new stream also started on its preferred replica, even a dead one.

## The floor

A failure cannot be told from noise sooner than the longest healthy silence, which is 5 to 9 ms on an idle host ([the detector](failure-detector.md)). After that, each kind needs this much. A result takes about 1 ms there.

| What falls silent | Must happen afterwards | Floor, ms |
|---|---|---|
| A twin, or a follower that feeds it | One round trip to the other replica, which is up to 2 ms behind | 8 |
| A gateway | One round trip to attach at another, and one result | 8 |
| A leader | Two round trips and a sync for the vote, then an attach and one result | 14 |
| A zone | The same as for a leader, if streams and clients move during the election | 14 |

A wrong move of a stream costs one round trip, so its threshold can lie at the noise. A wrong election costs much more, so its threshold is 30 ms.

## Options

| Option | |
|---|---|
| Report tips every 5 ms | Four times the idle packets on every link of a large cluster, and it does not help during an election |
| Take each stream from both twins | It would save the last 10 ms, and doubles the packets that already limit small machines |
| Treat the stream's own messages as heartbeats | No new packets. But a quiet log looks like a dead peer, so every election would move all streams, and teach the detector a long threshold |
| **Probe a link that falls quiet** | The echo tells a silent process from one with nothing to send. It is a message that 0.6.0 already answers |

A link is probed after 2 ms, or four of its usual gaps if that is longer. So random traffic gets about one echo for fifty packets, and an idle link gets none.
A link with little traffic is probed only when another replica has entries that it owes. The least round trip is taken off, so distant replicas are not suspected for their distance.

Followers do not keep standby subscriptions, as was first planned. A subscription costs fifty packets a second, to save the 2 ms in which a new stream learns who answers. They only hold the links.

## What each change gains

`SilenceCostTest` cuts machines off in the simulator, where work is nearly free. This is the longest wait in ms, from one seed, when an election still took 120.5.

| Cut off | Before | The probe alone | First answer alone | Both | With the followers' links too |
|---|---|---|---|---|---|
| A twin | 46 | 17 | 46 | 17 | 17 |
| A follower | 47 | 8 | 45 | 8 | 8 |
| A zone with the leader of one partition | 123 | 124 | 123 | 123 | 123 |
| A zone with every leader of two partitions | 163 | 163 | 126 | 125 | 127 |

The followers' links gain nothing there, not even for balance reads. They stay because a real handshake is TLS in cold code, on the new leader's loop, once for each matching process. That gain was not measured.

On an idle host of 32 cores, `chaos silent-failures-twin --seconds 40 --accounts 200000` ran once before and once after all three changes:

| | Gap of each failure, ms | p99 / p99.9 / longest wait, ms |
|---|---|---|
| Before | 70, 56, 64, 63 | 3.6 / 39 / 71 |
| After | 11, 10, 12, 11 | 2.8 / 5.4 / 11.6 |

## What is left above the floor

These are single runs on the idle host, of four failures each, with the 30 ms threshold for leaders.

| Paused | Gaps, ms | Floor | What lies above it | Gaps at the return, ms | p99, ms |
|---|---|---|---|---|---|
| A twin | 10 to 12 | 8 | 2 ms of quiet before the probe, and a threshold of twice the longest delay | 5 to 10 | 2.8 |
| A follower | 7 to 13 | 8 | The same | 11 to 17 | 3.1 |
| A zone | 129, and then 43 to 54 | 14 | 21 ms of threshold beyond the noise; then 13 to 24 for the vote, the takeover, the resends and the backlog | 14 to 36 | 8.4 |

The first failure was slow because [the detector](failure-detector.md) still remembered the silences from the start of the traffic. In the simulator a zone costs 3 to 6 ms beyond its election, so the rest of the 13 to 24 is work, and not waiting.

A return costs more than it should. The suspect is the member that catches up: it is sent 8 MB at once, which takes the shared disk 14 ms.
That guess was mostly wrong: [free returns](free-returns.md) has the causes.

## Taking nothing back early

A replica that was away, or over 200 ms behind, must keep up for 10 s before a stream prefers it again. It still stands in at once for one that fails.
A stream that moved for a hiccup returns within half a second, since on one host two awaited twins cost twice the work of one.

This shows no gain on the idle host, where a return cost 5 to 10 ms with it and without. [An earlier trial](restart-cost.md#the-live-twins-latency-missed) found the same.
It is for machines that come and go, and for small ones, whose compilers take a core after a restart. The state of a replica's compilers is not asked for, and replays have no fixed share of a follower's turn.

The limit is 200 ms and not 40, since a healthy standby twin on one host is fed every 10 ms and reports every 20.
