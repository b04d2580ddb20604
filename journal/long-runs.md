# Long runs

The first and the last ran at once on `small`, at full size, on a 32-core virtual machine at a load average of 30 to 80. They show
correctness and growth, and their latencies mean little.

## An hour at 300,000 messages a second

`bench --seconds 3600`, commit `5c744c2`, seed 966520169: 1,079,950,289 requests, no violation, no refusal and no election.

| | After 2 minutes | After 60 |
|---|---|---|
| A funds member: memory; disk | 1,405 MiB; 867 MiB | 1,433 MiB; 1,130 MiB |
| Settlement | 845 MiB; 276 MiB | 874 MiB; 342 MiB |
| A matching process with 27 shards | 294 MiB; 499 MiB | **721 MiB**; 416 MiB |
| A gateway | 138 MiB | 140 MiB |

Open files stayed level. The matching process's growth was the [snapshot buffers](snapshots.md). After that fix, a run of
270 s with 200,000 accounts took it from 276 to 278 MiB.

## The hour again

`bench --seconds 3600`, commit `20872b3`, seed 694495336, on 15 cores at a load average near 60, with files in memory. It answered 296,401 a second with no
election, but the starved cluster refused 19 million attempts, and the p99 was 92 s. The checker found no violation in 1,070,198,240 requests.

| | After 2 minutes | After 52 |
|---|---|---|
| The funds leader: memory; open files | 1,360 MiB; 96 | **2,178 MiB**; 101 |
| A funds follower | 1,406 MiB; 91 | 1,423 MiB; 91 |
| Settlement | 953 MiB; 86 | 969 MiB; 89 |
| A matching process with 27 shards | 317 MiB; 141 | 332 MiB; 141 |
| A gateway | 170 MiB; 92 | 177 MiB; 92 |

From the tenth minute on, a funds member held 680 to 930 MiB of disk, a matching process 430 to 510, and settlement 110 to 175.

The leader's growth was garbage again. Its queue of requests kept four spare pages and dropped the rest after each burst, and arrays of that size go straight to
the old generation. It now keeps them all. In ten minutes with 200,000 accounts it then went from 655 to 658 MiB.

The final listing of all balances and the audit took the leader from 2,290 to 2,971 MiB. Each piece of a snapshot or log that an audit read was built in a large new buffer. With 400,000
accounts, every audit added 12 to 19 MiB to each funds member. The buffers are now reused, and after the first audit each adds 0 to 4.

## A third hour

`bench --seconds 3600`, at "log: load a large snapshot, its index and the log's end side by side", seed 91217134, with files in memory, on 15 cores
at a load average of 17 to 120. The checker found no violation in 1,066,954,636 requests. The first leader still led at the last look, after 3,578 s. The starved
cluster refused 20 million attempts, fell five minutes behind, and in the last minute answered up to 1.2 million a second to catch up.

The most that any process of a role held, sampled every 30 s, in MiB of memory / open files / MiB of disk:

| Minutes | 10 to 20 | 30 to 40 | 40 to 50 | 50 to 60, with that flood |
|---|---|---|---|---|
| Funds | 1,467 / 103 / 775 | 1,469 / 103 / 799 | 1,469 / 103 / 807 | 1,467 / 104 / 983 |
| Matching | 330 / 144 / 1,021 | 332 / 144 / 1,024 | 332 / 144 / 1,020 | 332 / 147 / 1,237 |
| Settlement | 926 / 93 / 201 | 929 / 93 / 227 | 932 / 93 / 248 | 945 / 93 / 242 |
| Gateway | 181 / 96 / 0 | 183 / 96 / 0 | 183 / 96 / 0 | 182 / 96 / 0 |

`chaos long-run` now takes such samples itself.

## An hour on separate machines

`bench --seconds 3600` at `55a8fd73`, seed 942019636, on eight machines of 4 cores, with settlement beside the gateways. It answered 300,005 a second at 6.5 / 19.0 ms, refused nothing, and had no violation in 1,084,668,924 requests.
It **failed** to keep its leader: three hand-overs came from [false verdicts of starvation](scaling-out.md#false-verdicts-of-starvation), and one election from a cause that was not found.

The most that any process of a role held, in MiB of memory / open files / MiB of logs / MiB of snapshots:

| Minutes | 0 to 20 | 20 to 40 | 40 to 60 |
|---|---|---|---|
| Funds | 1,426 / 102 / 514 / 193 | **2,451** / 102 / 514 / 226 | 2,451 / 102 / 514 / 231 |
| Matching | 391 / 146 / 1,322 / 4 | 399 / 146 / 1,338 / 4 | 404 / 149 / 1,351 / 4 |
| Settlement | 971 / 90 / 97 / 100 | 971 / 92 / 81 / 127 | 971 / 92 / 81 / 156 |
| Gateway | 242 / 94 | 242 / 95 | 242 / 94 |

The step in funds is the deposed leader, which loaded its state again. Settlement's snapshots were still growing, probably as more balances changed from their round first amounts.

The longest gap in each 5 s had a median of 23 ms, and was 50 ms or more in 85 of 719. It had no period of 10 s. For two minutes every machine also timed its timers, its syncs, an echo and its collections:
gaps of 40 to 57 ms came with no stall in any of them, which leaves TCP and the threads themselves. Freeing memory, the earlier suspect, was at most 60 MB at a time, and stalled nothing.

A second run on those machines, at `1e30b6ab` with the verdict fixed, seed 22931464, was followed for 47 minutes and had no closing checks. The checker had found nothing, and nothing was refused. There was no false verdict of starvation, but
in the last minute **one election**, with a gap of 414 ms: the leader fell silent, for a cause that was not found. Until then funds held at most 1,404 MiB, and afterwards the deposed leader 2,389. Open files and logs were level, and
settlement's snapshots had shrunk again to 103 MiB. The gap was 50 ms or more in 49 of 566 spans, so Reno did not remove it.

## Half an hour of random faults

`chaos random --seconds 1800`, commit `d71ec39`, seed 55403057: 399 faults, 522,811,227 requests and 549,428 reads checked,
and no violation. It answered 284,703 a second of the 300,000 offered. Outages came faster than the crowded machine could
clear their backlog, so the senders ran up to 150 s late, and what was overdue at the end was not sent.

## The full settlement lag

`chaos settlement-lag`, seed 516768135, on 15 cores at a load average near 70, **failed** after 39.4 million of its 360 million requests. Results fell to
about 230,000 a second, and requests were refused, which ends the lag and counts as a violation. No process held more than 758 MB, so no disk was short. The checker found nothing
else, and the drain took 27.6 s. The scenario needs a host to itself.

At `0166899` on a 32-core Zen 5 machine, seed 203345349, it passed: 360.6 million requests behind, drained in 80.6 s, with no refusal and no violation in 389 million. The result
p99 was 8.0 ms during the lag, part of which shared the host with other tests, and 7.4 ms during the drain. Funds peaked at 1,377 MiB, and settlement at 1,075.

## Positions beyond 4 GiB

No short test gets a log that far, so at `5d039750` one shard took eight runs of `bench --workload heavy-trading`, with no violation, until the funds log was at 8.9 GB and the shard's at 8.7.
Then every process was killed, and one member's and one twin's folders were deleted. All recovered, and `bench --chaos-checks`, `audit` and `statement` passed. 900,000 more trades took the ledger past 4 GiB during a backup.
Its restore had all 132 million trades, and passed `audit`.
