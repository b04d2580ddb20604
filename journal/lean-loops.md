# Lean loops

## The problem

At 300,000 requests a second, latency and processor time go on batches and packets, and not on requests. The median was 0.9 ms against a floor of 0.37.

**Wrong guess:** that the loops lose their time by visiting every subscription in every turn. A profile with kernel stacks (async-profiler, 40 shards, no polling, a crowded Zen 5) says otherwise.
Shares of each thread's time, in percent:

| | Leader | Feeding follower | Matching | Gateway | Sender |
|---|---|---|---|---|---|
| Sending packets | 21 | 30 | 15 | 32 | 56 |
| Receiving them, mostly to send TCP's bare acknowledgements | 18 | 5 | 3 | 29 | 1 |
| Sleeping and waking; polling, for the sender | 10 | 17 | 9 | 16 | 18 |
| Waking the machine and the log writer | 8 | 6 | Under 1 | | |
| Reading `/proc` | 4.5 | 9.4 | | | |
| Visiting subscriptions or shards that have nothing | 1 | About 3 | About 2 | About 4 | |

A leader's batch needs six packets out, about as many in, and two wake-ups. At an estimated 10 µs each on these virtual machines, that is 140 of its 240 µs, and deciding what to send is little of the rest.
So a turn gets cheaper only by fewer packets and wake-ups, and the path gets shorter by the order in which they come. A list of changed subscriptions was not built: it would save about 3% of one thread, and
every source would have to report each change.

## How it was measured

Runs of one build differ by more than most of these changes gain, and three clusters side by side on the crowded host only starved each other. So `79c3c89e` (branch `loop-factors`) draws each change on or off
for every 200 ms, from the host's clock, so that all processes agree. `factors.py` there compares the slots with and without each, by trimmed means. An eighth of the slots have none, and an eighth all.

On an idle 32-core EPYC, with every answer checked: three runs of 45 s at 300,000 a second with the defaults, and with `own_cores=0` one of 30 s at that rate and two at 600,000. Changes are in percent.
A change that cannot act in a run shows the noise: about 2 for a median, 5 to 10 for a p99, and 1 for the cluster's time.

| Change | Median at 300,000, polling | Processor time at 600,000 | |
|---|---|---|---|
| The log writer polls between writes, while its loop does | -7.6, -6.6, -7.5 | Does not act. Polling, it costs a quarter of a core | Kept |
| A client gathers for 50 µs, from 20,000 requests a second | -3.8, -6.3, -5.5 | Does not act. At 300,000: gateways -11, cluster -3 | Kept |
| The same for 25 µs | +4.2, +2.2, -2.7 | | |
| The same for 100 µs | -4.2, -5.9, -5.7 | At 300,000: gateways -19, cluster -5 | No better for the median, and a longer wait at lower rates |
| The feeding follower is sent to first | -1.0, -1.6, -4.1 | None | Kept |
| The other follower hears of a commit with the next entries | -2.7, -1.6, -1.9 | Its loop -15, -15 | Kept |
| The leader decodes feedback after its packets have left, unless requests wait | -2.6, -2.8, -0.9 | None | Kept |
| `DeathWatch` keeps its files open | -2.7, 0.0, -0.2 | The followers' loops -4, -4 and -9, -7 | Kept |
| No feedback in a round that seals | -2.8, 0.0, +1.3 | None | Dropped |
| A loop polls for 3 ms before it sleeps, and not 0.4 | +1.8, -1.1, -2.6 | Does not act | Dropped |
| A gateway that does not poll takes at most a turn in 100 µs (`TurnBudget`) | Does not act | None. At 300,000: gateways -14, cluster -4, but the median +6 | Dropped |

The three changes of about 2% are each at the noise of one run, and were kept because all three runs agree.

| None, then all | p50, µs | A slot's p99, µs | Cores |
|---|---|---|---|
| 300,000, polling | 926, 800; 904, 807; 877, 722 | 2,447, 2,825; 2,155, 2,087; 2,120, 1,847 | 10.3, 10.6 |
| 600,000, not polling | 2,372, 2,393; 2,208, 2,240 | 6,185, 6,495; 5,999, 5,941 | 6.41, 6.33; 6.08, 6.04 |

"All" has the three dropped changes too. The build that was kept was not timed again, nor was a leader's kill on an idle machine. Cores are those of the loops, the machines and the log writers.

**The median fell by 11 to 18%. The p99 did not clearly move, and processor time at 600,000 fell by only 1%.** Bursts set the p99, and so the cost of a request does. At 600,000 the clients already
gather for 300 µs and `BatchPacer` spaces the batches, so few packets were left to save.

`Capacity` also compared two equal descriptions of the heaps field by field in every round, which was 3.7% of the decider in the profile. It now keeps the newer object. That was not timed by itself.

## The generator

**It is no faster for each request.** At 300,000 a second, over half of a sender's time was its packets, which gathering makes fewer. What is left is flat. In a saturated sender: making messages 23%, which `Stock` does
outside bursts; the client's slots, which miss the cache, about 17%; the codecs about 15%; the checker's record 8%; the clock 6%. No change to one of them seemed worth over a twentieth.

- Reusing the client's slots newest first would keep them in the cache. But a report refers to a slot that is already closed, and its listener may offer the next request.
- Reading the clock once a frame would leave the client's own work out of the latency.

## What is left

- The follower that feeds no awaited twin could get its entries every few milliseconds too, for about 3% of the cluster's time by the profile. It would be further behind in an election.
- Unix sockets would spare TCP's acknowledgements, but only on one host, and the tests that cut loopback would no longer cut those links. They were not tried.
