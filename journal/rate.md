# The highest rate on one host

## The problem

The goal is twice Aeron's highest rate within a p99 of 10 ms. One partition carried 600,000 a second, and three carried no more than 1.4 million,
with nearly all of the wait in the load generator. Unless a line says otherwise, figures are from single runs on a 32-core Zen 5 virtual machine
that other work kept busy, so only large differences count.

## What stood in the way, in order

| Cause | How it showed | Change |
|---|---|---|
| The checker costs 2.6 µs a request, about as much as the cluster | With it off, two partitions held 3 million a second on an idle host, with 200,000 accounts | `--check-later` packs the record, at a sixth of a core for each million a second, and checks it afterwards |
| The sender's object for each request | A third of its samples were on the first read of that object | The timing travels in the client's tag |
| A cold start at full rate | The backlog grew the client's ring to 262,144 slots for good, so every later request missed the cache | The ring shrinks again; `--ramp`, which the peers get too |
| Claimed cores | See [cores](cores.md#a-core-for-the-funds-logs-writer) | A full host takes them back |
| Tiny packets | Senders and gateways spent 40 to 60% of their time in the kernel | Senders gather for 250 µs from a million a second; then 25 to 30% |
| Small batches | Two partitions at 1.2 million a second made 8,000 syncs a second on one disk | `Cadence` spaces them by up to 1 ms: about 3,000 |

**The gain from `Cadence` is not shown in latency.** Its first form assumed 22 bytes a request, where a slice has 12.6, and so hardly acted. Alternating on an
idle Zen 3 host, saturated, it answered 777, 882 and 845 thousand a second with one partition, against 814, 891 and 833 without: a saturated leader makes
large batches anyway. The corrected form gave a p99 of 27 and 39 ms against 21 and 101 on the busy host. It was kept for the syncs, and because batches of 1,000 cost
matching and settlement [30 to 47% less](state-machine-speed.md) than batches of 40.

## What limits it now

- **A leader** takes about 0.45 µs a request alone, and twice that when the host is busy. Its profile is flat: a quarter fetching, an eighth varints,
  and nothing else above a twelfth. With 2 million accounts, 1.25 million a second was carried with a p50 of 1.8 ms but a p99 of 20. Snapshots, which copy each page at
  its first write, are the likely cause; that was not shown. Three partitions at 2 million a second had a p99 of 33 ms, so the highest rate
  shown within 10 ms is 1 million, on one partition.
- **The host.** Every request is decided once, replayed twice, matched twice, settled twice, routed, generated and recorded. Three partitions at 2.9 million a second
  used 24 cores, or 8 µs a request, where the parts alone add up to 3. The 32 cores are probably 16 with two threads each. So about 3 million is the ceiling, which is
  where Aeron's bare echo also passes 7 ms. Twice that needs more machines, or less work for each request.

Not tried: putting off a leader's snapshots under load; a standby twin that copies the log and matches only when it must; shared memory.

## Settings tried for the p99 at 300,000 a second

The leader spent a quarter of its time reading tiny packets. A trial build (`e1a2abe`) changed settings every half second in all processes at once, so that
one run compared them under the same noise. Result p99 in ms, on the idle host, with about 7 s for each:

| | First run | Second run |
|---|---|---|
| As it is | 1.86 | 1.62 |
| Gateways write to funds at most every 30; 60 µs | 1.83; 1.80 | |
| Clients and gateways write at most every 30 µs | 1.74 | |
| Early batches of 384; 768; 1,536; 6,144 bytes | –; –; 1.66; 1.77 | 1.76; 1.66; 1.74; – |
| 1,536 bytes, and writes every 30; 50 µs | | 1.70; 1.79 |
| Turns of 2; 8 KiB of requests | 1.79; 1.82 | |
| No feedback for 100 µs after a queue | 2.34 | |
| Batches at least 200 µs apart | 2.11 | |

The best of the first run was worse than the unchanged setting in the second. Nothing was kept.

## Reads and reuse

After a burst the leader took its 64 KB of results in pieces of 1 KiB, while reads waited for all of them. The p99 of a read and of reuse, in ms, on the idle host:

| | |
|---|---|
| Pieces of 1 KiB, 30 s (kept) | 6.35; 5.87 |
| 8 KiB while anything waits (`6740e1c`), 15 s | 5.07; 4.68 |
| The same again, 30 s | 6.70; 6.03 |
| The same, with results sent every 150 µs in place of 500 | 6.93; 6.20 |
| The same, taken before queued requests (`f4fbf7e`) | 6.04; 5.84 |

**Wrong guess.** The first trial looked like a gain of a fifth, and a second run of the same code took that away. A read in a burst waits for the burst to be decided,
committed, matched and fed back, and then for a commit of its own, on one thread. A market maker has stakes in every shard, so its read waits for all of them.
