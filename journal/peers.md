# The peers and the floor

A comparison is worth little if the peers are held back by their settings or by the harness. These are first figures,
from runs of 4 to 7 s on 32-core AMD EPYC virtual machines with one ext4 disk. Times are in ms.

The floor is a C program, kept outside this repository, that passes 40-byte messages through six blocking hops, two of
which sync to pre-written files. It does no other work.

## On an idle machine

Three runs of each tuning, alternating, with 3 s of warm-up. They predate the harness fixes below. A cell is the range
of p50, then of p99. The floor at 300,000/s, before each of the six runs, had p50 0.83–1.25 and p99 1.3–2.0.

| Aeron Cluster | 32 KB datagrams, 4 MB a sync, parks up to 20 µs | 8 KB, 1 MB, up to 1 ms (kept) |
|---|---|---|
| 300,000/s, steady, spinning | 1.06–1.72 / 3.1–7.4 | 0.85–1.08 / 3.3–3.4 |
| 300,000/s, bursty, spinning | 0.89–1.00 / 2.5–3.8 | 0.94–1.13 / 2.4–2.9 |
| 300,000/s, steady, backing off | 1.19–1.25 / 3.5–4.7 | 1.19–1.20 / 3.1–4.6 |
| 1,750,000/s, steady, spinning | 1.66–1.88 / 6.5–10.0; one run managed only 1.19 M/s | 1.30–1.82 / 6.6–13.5 |

| exchange-core, 4 matching engines | Ring of 65,536, 2 risk engines, groups of 4,096 (kept) | 262,144, 4, 1,024 |
|---|---|---|
| 300,000/s, steady, spinning | 0.49–0.52 / 0.88–0.97 | 0.44–0.79 / 0.88–3.9 |
| 300,000/s, bursty, blocking | 0.67–0.77 / 7.2–10.7 | 0.86–1.19 / 21–41 |
| Answered a second, of 3 million offered | 1.5–2.3 million | 1.2–1.7 million |

Before Kestrel was written, on a machine whose floor had p50 0.68–0.81 and p99 1.1–1.6, another harness measured a p99
of 0.9–1.7 for Aeron at 300,000/s and 1.75 M/s within a p99 of 10. exchange-core had 0.29 / 0.55, and reached 2.4 to
3.0 M/s. **Aeron's p99 here is two to three times that, and the slower floor explains only part of it.** Until an idle
machine shows otherwise, the earlier figures are the ones to beat. The runs at 3 M/s also had single stops of 0.3 to
2.4 s, whose cause was not found.

## On a busy machine

One run each, with a load average of 19 to 44 from other work, so they show little more than that everything runs.

| | Offered a second | p50 | p99 | Longest gap |
|---|---:|---:|---:|---:|
| Floor, steady | 300,000 | 0.76 | 1.8 | |
| Kestrel, bursty | 300,000 | 1.73 | 10.1 | 34 |
| Aeron, bursty, backing off | 300,000 | 1.18 | 5.1 | 7 |
| exchange-core, bursty, blocking | 300,000 | 0.73 | 1.8 | 5 |
| Aeron, steady, spinning | 300,000 | 3.74 | 28.2 | 26 |
| exchange-core, steady, spinning | 300,000 | 0.62 | 4.4 | 8 |
| Kestrel, leader killed | 300,000 | | | 321 |
| Aeron, leader killed | 300,000 | | | 596 |

Spinning on shared cores is worse than backing off, since a spinner that loses its core waits out a whole time slice.

## What held the peers back

- **Publishing one command at a time.** A profile of exchange-core at 3 M/s showed every engine waiting, and the sender
  busy in the ring's `publish`. Claiming up to 256 slots at once took it from 1.0–1.55 to 2.45 M/s, in single runs on the
  busy machine.
- **Two faults found by reading**, whose effect is not measured on an idle machine. The meter had a branch that was
  first taken when the warm-up ended, which makes the JVM discard compiled code inside the measured time. And it was
  allocated right beside the generator's state, though another thread writes it.
- **Timeouts that were too short.** Aeron's followers must join a new leader's log within the heartbeat timeout. With
  100 ms and buffers filled beforehand, the busy machine's cluster kept repeating its first election. It works with
  200 ms and sparse buffers.
- A default datagram size of 32 KB does not fit Aeron's 64 KB control streams.
- The Chronicle libraries that exchange-core names fail on JDK 25, so newer ones stand in. Orders do not pass through them.

Not tried: pinning threads to cores, and Aeron's shared threading modes.
