# Where failover still lost time

[Sick machines](sick-machines.md) has the rule. This is what was wrong with it at 1,000 machines, with a member out, and with a partition down.

## The loop at 1,000 machines

Seed 7100002 called whole groups behind one relay sick, moved their twins, and then did the same to the next group. A large cluster probed each process
every 250 ms, and one slow answer counted for ten looks. Each move sent the whole venue from three members to every process, which held up the next probes.
The simulator's `replace_twin_ms` was shorter than a verdict is held, so every false verdict was a move.

| Design | That seed |
|---|---|
| Check a slow answer at once; count sickness from the last move | Still a false verdict every few tenths of a second, and hand-overs: with 480 shards, some pair of twins is always slow |
| **Also take the least wait since the last routine probe, add the 2 s of a held verdict, and gather moves** | 5 verdicts in all, and done in 5.5 minutes |
| Announce only a venue's version, and have each process fetch it once | Not built. It would cut a move's bytes to a third, or a thirtieth with ten partitions |

The profile also showed a member counting all processes again at every health report, and every process dialling all others again at every venue.
Seeds 203383891 to 203383920 then ran at `07c4e7a0`: 25 checked, 1 with an expired cursor, 4 beyond repair, none failed.

## A narrow link while a member is out

Staged with 8 KB/s, about half of what the log needed. Four things were wrong, and each hid the next.

1. A new leader gave up after 360 ms, and its first answer took a second. It now waits three times as long as its vote or last commit took.
2. The healthy leader handed over to the narrow member. Both wait for the same link, but the other's figure came late, and so was smaller.
3. Shards fed from the narrow follower, since a leader always called itself busy.
4. Most of the link's bytes were headers, tips and acknowledgements of tiny batches. Batches are now spaced while commits lag.

| Spacing of 120 ms when a commit takes over | Runs of 80 in which a returning member needed over 2 s to count |
|---|---|
| 240 ms | 9 |
| 120 ms, growing with the lag | 1 or 2 |
| **40 ms while a member is out, else 240** | 0 |

Refusing orders by the age of the commit was not built: a refusal is logged too. On machines, with one member out and 100 Mbit/s on another, the
partition kept 300,000 a second, and took the third back 3.8 s after its start.

## A killed leader

Of a gap of 80 ms, 50 passed before anyone knew: a socket to the killed process closed 50 and 51 ms after the signal, and the election took 6 more. Linux frees
the 1.3 GB first.

| Option | |
|---|---|
| A shorter timeout | False elections on a crowded host |
| A thread with its own table of files, holding a socket | Works across hosts, but needs another port and a JVM thread without the JVM's files. Not built |
| **Members on one host read each other's exit flag every 3 ms while busy** | A leader 9 to 12 ms after the signal, in four kills of four |

`chaos kill-funds-leader --warmup 5`, in turn on an idle 32-core host, gave longest gaps of 55.7, 51.8 and 47.6 ms for 0.3.0, and 30.2, 38.4 and 26.3 at `8f21a612`.
The time until p99 was usual again was longer: 0.7, 0.9 and 0.4 s, against 0.5, 0.5 and 0.2. The new runs also waited seven times as long for the host's cores.

## A leader's death while a follower restarts

Two things waited for a snapshot without need. A member opened its log only after loading, so it could not answer or recover. And one that had
more of the log than the able member would neither stand nor vote. Letting the able member pull those entries would have been a new way to change a log.
Having the other win, send them and hand over is two old steps, which the model already allowed.

On machines, after a power loss, the third member led 2.25 s after the old leader's process started. That process loaded its state at 3.0 s and had replayed at 6.0 s.
The whole gap was 5.2 s, since the restart itself came 2.8 s late.

## A slow processor

Handing over whenever a leader is behind would answer every flood with elections. So a thread times a fixed piece of work, and its own oversleeping.
The best time of a second leaves out the member's own load, but also misses neighbours that only take memory bandwidth. A leader that was stopped for 40 ms
in every 80 was replaced in 1.1 to 1.2 s, three times of three. The slower processor was named twice on machines, each time for a leader that was behind.

## One partition down

Any partition can vouch for the keys, since an operator's change returns only when all have logged it. A new client is ready without a partition that
has been silent for 0.5 s. With partition 0 down, HTTP cancels for the other's accounts took 0.5 s on a new session and reads 27 ms, where all was `not_ready`.

With ten partitions, one death made 13 members of the others sick: one member sees a closed connection half a second before another sees silence.
A lost link to another partition now excuses a rival at once, and counts only after 0.6 s.

## The runs

Only six machines of 4 cores could be had, so roles shared them. No run had the release's last code.

| Seed | Code | Faults | Closing checks |
|---|---|---|---|
| 175343726 | `7517622a` | Each fault of the leader | Passed, 62 million requests |
| 910159396 | `37c045d9` | Full disks, flapping, two sick, all slow, a death during recovery | The audit gave up; see below |
| 485376998 | `8dd445ab` | The leader's; everything's power. The sender was starved from 64 s on | Passed, 75 million |
| 608240191 | With the choice of the faster follower | The leader's, a gateway's, matching's | Passed, 65 million |
| Not kept | `f7fad044` | The leader's; a narrow link with one out | Cut short, so only its gaps are known |

**A member's first time as leader is still the weak point.** On 4 cores the planned warm-up ends after 2 to 3 s, because its own throwaway cluster makes the
compilers look starved. Without that test it ran for 8 s. First hand-overs then gave gaps of at most 140 ms against 279, but both runs had a gap of 350 to 530 ms
in their first seconds. One run against two decides nothing, so it was not kept.

The power loss of everything is not improved: funds took 1 to 2 s to read its log, 2.6 s to load and 2.7 s to replay 100 MB, and matching took longer.

## What else the machines showed

- A follower that took the lead went on with its warm-up, and fell behind for the 9 s that this lasted. It now stops, and a cold or sick member loses ties.
- A new leader called the gateway with the most resends sick. It now excuses waits for its first second.
- A restarted matching process checked its 41 logs at the pace meant for one, so the audit gave up on it after 30 s. That was the one violation in these runs; the audit passed later.
- With 27 members on three machines, far beyond their capacity, ten partitions had 90 hand-overs and 110 other changes of leader in 150 s. The restraint no longer
  resets while most members are sick. That is tested in the simulator, and was not run again on machines.
