# Passing over a sick machine

**The problem.** On eleven small machines at 300,000 a second, a leader that was cut from the gateways answered nothing for 70 s, one with a slow disk
caused 30 million refusals, and a full disk on the idle spare refused every order. All answered heartbeats, so nothing moved.

## The rule

| Option | Outcome |
|---|---|
| A limit for each fault, such as a sync over 100 ms | Not built. Any fixed limit is crossed by all members at once on a crowded host |
| Elect by connectivity, with followers deposing the leader | Not built. It changes voting, and so the proof, and sees only cuts |
| Gateways report the latency of results | Not built. Only the leader has any, so there is nothing to compare it with |
| **Each member probes what a leader depends on; they compare; the leader hands over** | Kept. A leader that can commit can also hand over, and one that cannot already steps down. Voting is untouched |

The same comparison, twice the peer's wait plus 15 ms, gives the leader's verdict on gateways, followers and twins. Waits are compared one by one, not
summed: a dead shard is an endless wait for every member, and in a sum it would hide everything else. The disk is timed by a task that queues behind the log's writes.

A full disk has no history to consult after a restart, so it belongs to whoever holds most of the device. If that is the process, it is back-pressure.

## Measurements

Seconds from the fault until p99 was within twice its usual value with nothing refused. Single runs. These machines were slow: the floor was 8.1 / 25.8 ms, and
the leader's loop 75 to 80% busy, so a backlog drained slowly. No run had the warm-up of followers that came later.

| The leader | First design | Second | Second, with a member too slow to lead | Second, that machine replaced |
|---|---|---|---|---|
| Is cut from the gateways | **3.4**, 233,000 refused | 0.8 | 1.6, 412,000 refused | 1.3 |
| Is cut from matching | 1.2 | | **over 3.7** | **2.4**, 964,000 refused; the successor had never led |
| Has 50 ms more | 0.7 | | **2.1** | 0.7 |
| Has 100 Mbit/s | 1.0 | | **3.5** | 1.1 |
| Has 4 MiB/s of disk; 20 operations a second | 0; 0.4 | | 0; 0 | |
| Shares its cores with 16 busy loops | not cured in 12 s | 0.9 | | |

The first design took 0.4 s over every verdict. The 0.55 s without service left 165,000 requests to catch up on, which tipped the next leader into refusing.
The second treats silent gateways as followers treat a silent leader, which made the gap 0.25 s. It also measures the wait for a core: a healthy leader waited 10%
of the time, a follower 2%, and a leader beside 8 or 16 busy loops 30 to 55%.

A member's first time as leader is the weak point. After a restart it cost 1.6 s and 757,000 refusals; with its deciding code run beforehand on a made-up venue, 125 ms and none.

## What went wrong

- A full disk stayed sick for ever, since the member's own verdict fed its own measure.
- Long turns excuse a wait, so that load moves nothing. At first the worst turn of either member did, and on a starved 4-core host a flapping leader was never replaced.
  Now only a member's own, repeated lateness counts.
- With two members falling sick together, the leader handed over to the other sick one, which was not yet found so. It now passes over any follower that the third beats.
- That host also had 8 elections in one short run, so members wait longer after a false alarm; the same run then had 3. The first version waited longer after
  any quick change of leader, and the simulator showed a real death noticed 1.2 s late.
- A leader with a bad link could mark out a healthy follower, which left no majority without itself. The other follower now vouches for it.
- A hand-over that cost 3.6 s was blamed on cold code. That machine turned out to refuse orders when warm too. To the rule this looks like overload, and it is not cured.

On the development host, at a load average of 86 on 32 cores, 45 s at 100,000 a second gave no election and no verdict. Nor did a surge of twenty times that rate.

## The gap every 10 s

It did not show on this set of machines, even with the release that had it: the longest gap in each 5 s was 22 to 34 ms. But the network itself stalls, with no Kestrel
involved, **2.05 s after a machine frees memory**, and again every 2.1 s until all is handed back. A bare TCP echo between two machines, with one of them doing this:

| It | Stalls, ms |
|---|---|
| Touches 2 GB, or does nothing | None over 12 |
| Unmaps 100 MB; 400 MB; 2 GB | 27; 54 twice; 36 to 114, for 11 s |
| Deletes a cached file of 600 MB | 65, 36 and 34 |

Timers on that machine were not held up. The guests have a balloon driver, and the kernel reports free pages to the host after a delay of 2 s, which fits. A process that deletes a snapshot or
a segment every 10 s would give just the gap that was seen, but that last step is inferred and not observed. Nothing was changed for it.

## Not improved in 0.3.0

The leader's death while a follower restarts (7.3 s on a starved host), and the whole cluster's power loss (8.6 s), are bound by loading state. Two of three members are then away.
[Failover](failover.md) has what came after.

## Against the targets

[The figures](figures-0.6.0.md#faults-on-separate-machines) met the target of 300 ms for a lost machine in all runs but one. That of 2 s for a cure was missed with a
successor whose code was cold, and with one whose machine was too slow. After the whole cluster lost power the gap was 8.6 s, and service was normal after 13 s.

## The guards against false verdicts, as built

A verdict takes 0.4 s, or 0.1 s if a leader's link keeps clients waiting longer than `failure_timeout_ms`. Members measure waits with probes that queue behind the real traffic.

| Against | The guard |
|---|---|
| Flapping | A verdict is held for 2 s after the last sign, and for twice as long after each relapse, up to 16 s. The lead does not move back to a member that has recovered |
| Hiccups among hundreds of machines | A slow answer is checked at once, and must last longer the larger the cluster is, up to 0.25 s more. Twins are replaced at most once in a quarter of `replace_twin_ms`, since each new placement goes to every process |
| A load that slows whoever leads | Long turns and a flooded queue excuse a wait. If the next leader is found sick too, it keeps the lead for 3 s, the next for 12 s, and so on, unless it is cut off altogether |
| Leaders that are late and not dead | When one speaks again within a second of being given up on, members wait twice as long for the next, up to four times `failure_timeout_ms`. That halves every 2 s |
