# A return should cost nothing

## The problem

With a zone paused for 3 s in every 10, at 300,000 a second, the p99 was 7.5 to 24 ms. One request in a hundred may be slow, which is 100 ms of every 10 s.
The failure itself used about half of that. The zone's *return* used the rest, although no request needs anything from a process that returns. So its floor is zero.

## How it was measured

Every process wrote a trace to shared memory, on one clock: votes, moves of streams, batches, and each turn of over 1.5 ms with its processor time and a stack.
The generator added each millisecond's count of slow results. A turn's processor time tells work from waiting, even on a crowded host. The rig is in commit `525f3c24`, under `try/`.

The cost of an event is given as *slow time*: the requests that took over 5 ms, as milliseconds of traffic.

## Where a return's time went

All of it was work on the loops of the *healthy* processes.

| On the loop of | For | Cause | Now |
|---|---|---|---|
| The leader, and each twin | 4 to 9 ms, several times | Up to 8 MB had queued for the silent peer, in a buffer for each turn. Netty wrote them all when the socket opened | A follower that has been silent for 60 ms gets only heartbeats, while the other keeps up. A stream stops at 256 KiB, and not at 2 MiB |
| The same | 8 to 29 ms | The link timed out after 3 s. Netty failed each of thousands of buffers, and each failure compiled a regular expression | Only the first failure is looked at. Writes to a blocked socket share buffers |
| The leader | 5 to 6 ms, twice in each silence | Young collections copied those buffers' objects. They usually take 2 to 3 ms | As above |
| Each twin | 4 to 5 ms | Fourteen streams that were each under 1 MB behind did not count as replays, so all sent a full message in one turn | A stream that is 200 ms behind, in the log's time, takes its turn as a replay |
| The follower that feeds the shards | 1 to 2 ms in every turn, for 250 ms | Each of 27 lanes decoded the directory of every missed batch, 1,024 at a time | 128 at a time while clients wait for the process (`ReplayPieces`) |
| The disk, on one host | 14 ms | The follower was sent 8 MB at once | 64 KiB at a time, gaining 100 MB a second on the log (`CatchUpPace`) |
| Any | 2 to 4 ms for each new link to a member | The member told the venue again, and it was decoded again | `VenueReader` |

**Wrong guess:** that the disk was the cause. Pacing the catch-up had been tried alone (`daedd8e0`), and gained nothing, since the first two rows hid it and filled the link before any pacing began.

**Found by its test:** the first pace forgot the credit from a burst of new entries, so at 300 MB a second a follower would have needed 30 s for what should take 0.2.

## What it gains

`chaos silent-failures-zone --seconds 30` on an idle host of 32 cores, at 300,000 a second and 2 million accounts, with the traces on. Each build ran once, so each row has three failures.
Times are in ms, from 10 ms before the signal until 300 ms after it.

| Build | A return's longest wait | Its slow time | Its time over 2.5 ms | The run's p99 |
|---|---|---|---|---|
| Before, `e5990cd8` | 50; 21; 20 | 120; 19; 25 | 263; 82; 92 | 5.7 |
| No queue for a silent peer, one look at a failure, replays by age, and the paced follower, `20a6e312` | 12; 12; 7 | 20; 91; 2 | 171; 276; 132 | 5.2 |
| Also shared buffers and small pieces, `6f56e773` | 7; 6; 6 | 2; 0; 2 | 58; 37; 158 | 5.1 |

The first step removed the stalls but made the trouble last longer, and only the second made a return nearly free. The changes within a row were not timed apart. The table of causes gives what each removed.
The p99 hardly moved in these runs, of which the last also had the shorter threshold and 83 ms of slow time outside its failures and returns.

Without traces, `chaos silent-failures --seconds 20` at `d6c9d9b70` gave this, in one run with no violation. The limit for the p99 is about 5 ms, and the aim 2.5.

| Paused | Gaps, returns included | Limit; aim | Floor | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| The leader | 49, 33 | 70; 35 | 14 | 1.06 | 3.9 | 29 |
| A follower | 7.9, 6.6 | | 8 | 1.01 | 2.6 | 4.2 |
| A twin | 8.5, 9.1 | 30; 15 | 8 | 1.01 | 2.6 | 5.0 |
| A gateway | 29, 31 | 60; 30 | 8 | 1.18 | 3.2 | 9.8 |
| A zone | 38, 34 | 70; 35 | 14 | 1.30 | 4.9 | 23 |

The zone is only just within its limit. The floors are those of [silent replicas](silent-replicas.md), which allow 5 ms to tell a failure from noise.

## What is left of a zone's gap

From the traced runs at `6f56e773`, in ms after the signal, which takes 2 to 3 ms to arrive. The first row, and the 2 ms and the first round below, are from traces on a shared host.

| Until | | What it is |
|---|---|---|
| 8 to 10 | Streams have left the zone | Waiting, beside the leader's threshold |
| 19 | Clients have moved to their standby gateways | The same |
| 21 | A follower stands, and wins 0.5 ms later | Waiting: [the threshold](failure-detector.md#twenty-milliseconds) |
| 25 | It decides, and the resent requests are there | Computing, in code that runs once. It now announces itself first, and `FeedbackPlan` has since taken 2 ms of this to a follower. Neither was timed by itself |
| 35 | The oldest requests have their results | Computing. The first round takes twice as long as later ones |
| 40 | New requests take under 3 ms again | The backlog of 7,000 drains at about 750,000 a second while 300,000 arrive |

So 60% is the threshold, which trades against wrong elections, and most of the rest is the deciding thread's rate. A p99 of 2.5 ms is out of reach, since a calm run's is 2.3, and each failure takes 0.35 of the 1%.

A paused leader alone has the same timeline. A paused gateway's gap of 29 ms has the client's least threshold of 15, and the trace above shows clients moved at 19.
The other 10 are the attach, the resends and their backlog, which were not traced apart. A twin's and a follower's gaps are at their floor.

**The calm run's gap of 51 ms is the disk.** Two traced minutes (`2b77727e`) had waits of 52, 30, 21 and 17 ms. In each, two members' log writers were in one write or sync for 43, 22, 16 and 13 ms, and used no processor time.

## Real cuts

`verify/cuts zone --warmup 35` at `d6c9d9b70`, on the idle host with 19 s stolen: two partitions, 300,000 a second, one run, with no refusal or violation. Its waits are rounded up by at most an eighth.

| Leaders lost, of three | Longest wait at the cut, ms | At the return |
|---|---|---|
| 3 | 92 | 42 |
| 1 | 46 | 38 |
| 3 | 46 | 25 |

The first cut misses the limit of 70 ms, and all miss the aim of 35. The first cut has [a likely cause](bugs/harmless-hiccup-slowed-a-zones-failover.md). Its gateways have no warm-up, and linked their code for resuming then, which cost 10 ms elsewhere.
Its 18 processes take no cores of their own, and the run's p50 was 4.5 ms and its p99 16. So returns are not free here, and how much of them is the full host is not known.
In the second round only one lead was in the zone at the cut, as in every run of the script so far. Earlier traces show the other two handed away again, which fits [a bug in balancing the zones](bugs/returning-zone-got-leads-at-once.md) that was fixed after this run.

Two more runs at `7c8ba86b`, on a quiet host, had 42, 42 and 55 ms at their cuts, and 126, 59 and 50. Their returns cost 17 to 55.

With the fix for the first cut, one run had 84, 46 and 63 ms on a host that lost 300 s to its neighbours. All seven elections began after 20 to 29 ms, each for a silent zone, so the 84 was not the detector's.

On [eleven small machines](where-the-time-goes.md), one return of four cost 252 ms, and the leader handed over for a slow disk. That was no misjudgement: in those seconds its machine lost 40% of its time to neighbours, and its disk was 60% busy.

**At 2 million a second a return is still not free.** Eight seconds after one, two of four partitions fell to half their rate for 16 s, while the returned twins caught up. Machines lost up to 55% of their time in that run.
The lead, from reading only: a leader's feedback stream that falls 200 ms behind counts as a replay. It then gets one small piece in turn with every returning consumer, and also sits out the rests that settlement's search is given (`StreamServer.replayNext`).
That may keep it from catching up. Nothing was changed, since it was not reproduced.

## Rolling restarts

`chaos rolling-restart` on the idle host, in one traced run at `d3913ac4`. These are the longest waits, in ms. It stands in for an upgrade, whose steps are the same.

| At | Wait | Cause |
|---|---|---|
| Each stop lease | 10 to 16 | Every process takes a new venue, and matching syncs a copy of it on its loop |
| A twin's stop | 7 to 22 | On a crowded host this had been 31 to 46, since the process synced its logs with its links open and silent. It now closes them first |
| The leader's hand-over | 13 | |
| The second gateway's stop | 49 | All clients move to the first, which has just restarted and has never served one |
| After the last restart | 61 | Not traced there. On a crowded host the same moment was the command's entry in the operators' log, which had each gateway link code for 20 to 30 ms |

The start-up cache's rehearsal now has an operator's action and a client that resumes, so that neither links code. That has not been timed.
`restart` now also warms up each gateway that it starts, which takes up to 9 s. In one pair of runs on the idle host, with `restart` under `bench`, that brought the longest gap from 52 ms to 23, and the p99 from 5.6 to 3.1.
Release 0.6.0's `rolling-upgrade` to `7c8ba86b`, back and forward again, had a longest gap of 131 ms and no refusal, in one run. That includes 0.6.0's own hand-overs, and its rolling restart alone had 211.

