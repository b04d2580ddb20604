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
