# Suspecting a silent leader sooner

## The problem

A paused leader cost a gap of 140 to 171 ms on an idle host, of which 120 were one fixed timeout. A shorter fixed one does not work. Of three small virtual machines, two
never fell silent for over 21 ms in 190 s, while the third did so for 32 ms every other second, and saw the others silent just as often. That third machine then won an election.

## The floor

No detector can suspect a leader sooner than its longest healthy silence. On an idle host of 32 cores at 300,000 a second, three minutes had three silences of 5 to 9 ms, and no other of 5 ms or more (`474916bf` traces them).
A vote needs two round trips and one sync. So the floor is about 12 ms there, and about 30 on healthy virtual machines, before the new leader has done anything.

## The detector

`SilenceDetector` keeps two running maxima for each peer, and suspects it after twice the larger.

| Choice | Why |
|---|---|
| The least threshold is 30 ms | 20 would do on the idle host, but the healthy virtual machines passed 16 ms every 25 s, and reached 21 |
| A silence holds the threshold up for 2 to 4 s, at up to four times the old timeout | This replaces the doubling after false alarms, and needs no false alarm first |
| After a false alarm, silences are remembered for 15 to 30 s, but hold it at no more than the old timeout | Noise that comes every 10 s then costs one election, and a hiccup never makes a later failover slower than in 0.6.0 |
| Silences over a second teach nothing | Otherwise each real fault would slow the detection of the next |
| The observer looks four times in a threshold, and a late look counts only up to when it was due | It needs no help from the platform, so clients and streams can use it. An observer that is always late still suspects at its third look |
| A new leader has the old timeout at first | Its silences as a follower say nothing of it under the load, with cold code |
| Suspicion only starts a pre-vote | The follower stays live and feeds the shards, so one that is alone in its suspicion costs two packets. Stepping down, marking out, the standby's lease and passing over a partition keep their times |

| Not built | Why |
|---|---|
| A phi accrual detector | Under load appends come every 0.1 ms, and stalls are rare and long. A distribution fitted to the former says nothing of the latter |
| The kernel's echo | It tells a lost machine from a paused process, but both are now replaced after 30 ms, and a noisy virtual machine stalls with its kernel |
| Heartbeats from another thread | A leader whose loop is stuck would keep the lead |

**Tried first:** the long memory for every silence. A run's first pause then cost 116 to 129 ms, and later ones 43 to 65. Funding the accounts had caused some 40 silences of 14 to 34 ms,
none of which raised an alarm, and 13 s later the threshold was still 75 ms (`5dc527dd`).

**Wrong guess:** that a leader which was only late shows that by its next append. It reads of the later term first, and never sends one. So the doubling in 0.6.0 cannot have seen a paused leader's false alarm.
`SilentLeaderTest` showed one election after another. Any frame from the deposed member now ends its silence.

## What it gains

A leader is paused for 3 s in every 10, at 300,000 a second on the idle host (`chaos silent-failures-leader`).

| Build | Longest gap of each pause, ms |
|---|---|
| `47f2fc7c`, with the fixed timeout and no undo, three runs | 140 to 171 |
| `57c47a06`, with the long memory for every silence, one run | 122, 46, 45 |

In the simulator, where work takes no time, the loss of a zone with all three leaders of two partitions costs 34 ms (`LostZoneTest`). So about 12 ms of a real gap is the new leader's takeover and backlog.

The memory as it is now has not been timed, and no calm run has lasted ten minutes. With 96 busy loops on 32 cores, at 300,000 a second, neither `57c47a06` nor 0.6.0 had an election in 30 s.
Their p99 was 6.1 s against 4.1, in one run each, but the generator itself ran 4.7 and 4.1 s late. So that run does not show that a crowded host is no worse.

## Twenty milliseconds

On the idle host, two traced minutes at 300,000 a second had no silence of 4 ms that both followers saw. A crash (`--workload panic`) had 44, of up to 9 ms. So a leader now gets three times its longest silence
of the last 15 to 30 s, from 20 ms up to the former 30. The healthy virtual machines above keep 30, as does an idle leader, whose heartbeats are 10 ms apart.

A paused zone's gap fell from 45 to 58 ms to 35 and 37. The first failure of a run still waits 30 ms, since funding the accounts is remembered. Ten calm minutes have not been run with it.

**Tried:** giving a new leader the whole timeout for one second, and not for 2 to 4. A link that became slow in that time then caused an election where a hand-over is cheaper, as `DegradationTest` showed.

## A whole zone

On small machines at 2 million a second, noise held the thresholds at 54 and 121 ms when a zone was cut. In namespaces, leaders that had just been handed the lead were given 120, and requests waited 151 and 168 ms.
No rule about one machine's silences can do better. But several machines seldom stall together, so a follower now asks the late leader's neighbours (`ZoneWatch`). That costs nothing until a leader is 12 ms late.

| Choice | Why |
|---|---|
| At least two neighbours, on other hosts | Processes of one machine stall together. So `chaos silent-failures-zone`, whose zones are one address each, gains nothing from this |
| None has answered, and two are overdue | At first all had to be overdue, and one busy matching process then made it 40 ms |
| It asks again after an answer | A cut on separate machines still took 80 ms with one question. The likely cause is that the cut reached its machines one after another. That is inferred, and the cure has run only in the simulator |
| A zone that is back within a second, and [has cost an election](bugs/harmless-hiccup-slowed-a-zones-failover.md), is not judged so for a minute | Links that drop out for moments then cost one election, as before |

In the simulator, noisy leaders of a lost zone are replaced within 25 ms, where they had 120. In namespaces on a crowded host, followers stood after 20 ms.
`WrongElectionsTest` also cuts the leaders' zones off for moments, many times a second, under every kind of traffic. Its eight seeds had 19 elections for a zone that was still alive, and 136 undos, and every promise held.

## A vote in one sync

A vote replaced the file `term`: a sync of the file and one of its folder, at the candidate and then at the voter. It now overwrites one of two small files in place, and the candidate asks before it writes.
Until `upgrade finalize` it still replaces `term`, which is all that 0.6.0 reads, but the two members already do so side by side.

On the idle host's disk, replacing the file took 525 µs at the median and overwriting one 107, of 200 tries each. So an election's syncs fall from about 1,050 µs to about 110, which no gap of 45 ms shows.
It matters where syncs are slow: on a crowded host the four had taken up to 69 ms.

| Option | |
|---|---|
| No sync, since a restarted member recovers its term from the others | The model breaks it even if only the candidate forgets (`COUNTS_UNSYNCED_VOTE`): the voter loses its disk, and the term is won twice |
| Reserve terms on disk ahead of time | No sync at all in an election. But each restart spends the reserve, which the other two must learn of, and 0.6.0 could not. Not built, for the sake of one sync |
| Write both files, the old one in the background | Its folder's sync would meet the new leader's first commits |

## The steadiest member

The thread that times the processor already noted how long it overslept, apart from garbage collection. The fourth worst of the last sixteen seconds ignores a pause or two.
It breaks ties in elections and picks the successor of a planned hand-over. The better log still wins first, so an unsteady winner hands over afterwards.
In the simulator, stalls that followed the lead moved it three times in a minute, once for each member.

On thirty small machines at 2 million a second, it moved a lead 17 times in a quarter of an hour, 11 of them for stalls of 20 to 37 ms, and balancing the zones then moved others. One such hand-over went to a member
that had been degraded 25 s before, and cost a p99 of 665 ms for some seconds. So a hand-over now needs a margin of 40 ms, and a successor that has been well for a minute. Ten calm minutes there still had ten changes of leader at 2 million a second, and two at 300,000.
Some were elections after silences of some tens of milliseconds, and the rest hand-overs for stalls of over 40 ms or to balance the zones. So the aim of none is missed on such machines ([the runs](where-the-time-goes.md)).
In that run a zone's return cost a gap of 5.8 s, and three leads moved within 5 s of its members catching up. The build lacked [the fix for that](bugs/returning-zone-got-leads-at-once.md), which has not run there.

Those ten changes were of three kinds.

| | Times | What removing it would take |
|---|---|---|
| An election, after 31, 66 and 74 ms of silence | 3 | Each deposed leader was heard again only 20 to 70 ms later still, so the election was the shorter wait |
| A hand-over to a steadier member, for stalls of 40 to 63 ms in a bad second | 3 | A wider margin, which leaves every request behind those stalls |
| Evening out the zones, ten seconds after one of the others | 4 | Letting a zone keep three of five leaders would have spared two or more. Not built: it gives up the even spread that `ZoneBalanceTest` demands, for a hand-over of 20 to 30 ms |

The better log still beats the healthier member in an election. Passing the missing entries to the healthier one first was not built: it would add a round trip and a sync to every gap.
