# Findings that are not explained yet

Open bugs are in the README's [known issues](../README.md#known-issues), and not here. Figures are from release 0.4.0 or earlier, unless a later commit is named.

- **A zone's return cost a gap of 5.8 s** at 2 million a second, where its loss cost 1.3. Three leaders handed over within 8 s of it.
- **The live p99 is 2.3 to 3 times its usual value while one twin of each shard restarts** on the same host. [Four designs](restart-cost.md#the-live-twins-latency-missed) changed little.
- **In `chaos snapshot-stall` on 0.6.0, one matching process stopped for 24 ms**, and settlement for [longer than before](cost-of-0.6.0.md).
- **One snapshot stopped matching for 26 ms** by the wall clock (`chaos snapshot-stall`, seed 455531454), where other runs gave 0.4 to 10 ms. A wait for a core would explain it.
  That was on 0.2.0, before a worker took over the copying of pages.
- **FIX and WebSocket have not been seen to carry 300,000 a second within 10 ms.** At `9c07a5ee`, on a host whose cores were kept waiting, WebSocket carried the rate with a p99 of 64 ms,
  and FIX answered 197,000 a second. The gateways' collections have been [cut down](fix.md#the-sessions-thread-and-its-heap) since.
- **One pair had a gap of 19 s** in `bench --door all --chaos-checks --rate 300000` on 4-core machines (seed 520885309, `399b9154`). The generator had only 4 cores and was over 20 s
  behind its schedule, which is the likely cause.
- **A funds leader on separate machines fell silent and was replaced** once in each of [two long runs](long-runs.md#an-hour-on-separate-machines), with no fault staged. Gaps of 50 ms or more also come there about once a minute.
- **An overloaded funds leader allocates heavily.** In three runs on [separate machines](scaling-out.md#rate-against-cores), up to `7a8dadd1`, its memory grew by 500 to 900 MB within seconds, and in two of them one pair waited 3 s.
- **After a split on 4-core machines, `bench --door all` at 300,000 a second clears its backlogs slowly.** In [three runs under faults](outside-check.md#the-check-of-release-040) it answered 264,000 to 294,000 a second, and
  in the worst its sender was 30 s behind. The new members shared hosts with settlement and the spare, half of the FIX orders then wait for a third commit, and one 8-core driver sent and checked everything. Which of those it was is not known.
- **`bench --door all` once got no result for 60 s**, with 65,857 requests waiting, mostly after faults in network namespaces had ended. The host's load average was 220.
- **A WebSocket's timer of 1 s fired on a live connection**, once, with no fault staged and a load average of 150. Funds stamped the connection's order at once, but its reports reached the client 2.9 s later,
  and another connection to that gateway waited 2 s. Pings go the same way, so the client had nothing to answer. Whether the gateway's thread was starved or held up by a bug is not known.

## Elections in the scenarios of one key, on a crowded host

These ran at 3,000 requests a second on 32 cores with a load average of 75 to 215, where the generator itself stalled for 35 to 320 ms. The failure timeout is 120 ms.
No seed but the last fails every time, and no other promise was broken. Cold code makes it likelier. They have yet to be repeated on a quiet host.

| Scenario | Seed | Elections in each run without warm-up | With it |
|---|---|---|---|
| `labelled-flood` | 932198180, which once failed | 0 | |
| `labelled-flood` | 375934383 | 1, 0 | |
| `largest-calls` | 440563743, which once failed | 2, 3 | 0 |
| `largest-calls` | 438185789 | 0 | |
| `giant-sweep` | 880607408 | 1, 1, 0 | |
| `mass-expiry` | 772168526 | 1, 1 | 0 |
| `abandoned-reads` | 133723151 | 2, 1 | 1, with a stall of 167 ms in the generator |

## Suspected by reading, and not staged

| Part | Suspicion |
|---|---|
| Restores | A late notice does not tell an earlier restored venue's witness. The signature of a later one that was abandoned may hold up late notices to earlier ones. After a bucket's change of region, the original may be tried in the old one. `kestrel archive` goes on naming an old archive as needed if that has expired an index or checkpoints before they were copied (seen once) |
| Archives | Storage that was never mounted cannot be told from a host's own folder. A shard's record of orders that is lost while its checkpoints survive raises no alarm, if no backup of 0.6.0 exists. At the upgrade, a standby's host that runs only gateways is refused if it starts first, with the wrong advice to delete `visits/` (seen once) |
| Funds members | `up` for a standby's moved member had not returned after 50 s, with the live site dead (seen once) |
| The ledger | A trade in the first entry after a gap cannot be reversed or listed. `/v1/fills` may fail after a recent gap until the index has passed it |
| Memory | No limit counts funds' `PartFills`, which matters only with every table full at once ([figures](bugs/backlog-beside-full-books.md)) |
| FIX | Names that `PossDup` replaces add, or another API's during a gap or an absence, are not checked against a session's room. With little memory, a session that had cancelled everything was refused an order 2 s later (seen once) |
| Gateways | For about 60 ms, one that starts beside a stalled twin may start a stream at that twin's old end, which brings reports from before it connected. As the transfer lane goes, a gateway can close its market feeds as cut off, since it judges by answers up to 1 s old (seen twice) |
| Splits | The Java library of `a553feb1` does not make a freeze wait for the new partition |

## Testers' leads that nobody has followed

- `send` saw a gap of 7.8 s, probably during a split, at a load average of over 90.
- An unpaced file of `protect`, quote and trip rows ended 286 of 300 levels as `short_lock`. That may be the manual's limit of 20 ms.
- A standby that is made from a venue whose record of orders has a gap passed its own `audit`.
- No tester has run several shards' backlogs at one process's memory limit, a search over a gap in a bucket, or a forced promotion under the recorder.

## Explained, and not fixed

Five cases have no possible fix, since nothing that the venue can see tells them from a sound one:

- A venue that is restored on a clone of a whole machine which kept its name, or is opened `--without-notice` and never reaches the old archive or [an earlier restored venue's](bugs/late-notice-missed-an-earlier-heir.md), [can pay beside the old one](fencing-an-old-history.md).
- The lease of two members [stretches](bugs/late-commits-and-two-clocks-stretch-the-pairs-lease.md) if both their clocks are set back and both have just started, on an old disk and a replaced machine.
- A clock that goes wrong by under a second while two members are down, and the third is out, [moves their time](bugs/slightly-fast-clock-moves-the-time-of-two-members.md) if it is the later one.
- A gateway that is cut off cannot learn of a revocation, so [its console](bugs/standbys-console-keeps-a-revoked-key.md) still shows that key which processes run.

Before the stretch that it replays, `audit` [passes another partition's trades](bugs/audit-excused-old-fees-in-another-partition.md) for 2 s after a halt or freeze, since the ledger does not say when that partition heard.

A funds member that also holds 3 million open orders took 6.5 s to restart at the worst moment, since [replay has one thread](restart-cost.md#figures).

One key can still make other shards wait over 100 ms, though nobody is refused ([figures](bounded-work.md#pieces-are-not-enough)). `chaos largest-calls` gave 147 ms, as a mass cancel is one step.
`chaos fan-out` gave 1.5 s. Since [a key's crowd takes turns](bugs/a-keys-crowd-slows-its-gateway.md) it gave 320 and 508 ms, with no violation
(`--accounts 200000 --rate 20000 --shards 4 --pairs 8 --seed 743363660`, with no warm-up, on a host at three times its cores). In a profile, one gateway's loop spent about a second copying the sweep's 200,000 events
for that key, and a few ordinary clients left it. A key's copies have fixed prices, for warm code on a core of its own, so there they took the whole loop and not a quarter. They are now [charged by measured time](crowds.md#one-keys-crowd).

On 4-core machines the planned warm-up ends early, so a member's [first time as leader](failover.md#the-runs) can take over 2 s to clear a backlog.

A funds follower that catches up on more log than its budget can take it faster than it trims. With a budget of 8 MiB, orders were then [refused for up to a second](bugs/slow-follower-filled-a-small-budget.md).

On one host, with a `funds_cache_bytes` of a few KiB, a follower can [fall behind for good](bugs/follower-falls-behind-a-tiny-cache.md).

## Explained, and not bugs

**"The funds-order log differs at position 37"** (`sim --seed 466237339812 --everything --fix`, at `dc0c6feb7`). The storm emptied all three disks of an order log that the venue did not use yet, and it was founded afresh. The simulator still compares it with the first.

**9,306 reconnects when a gateway with 5,000 of 10,000 connections died** (seed 103311259). Clients return to the gateway that they prefer, and that counts as a reconnect too.
With 200 connections and `--outage 12`, `chaos lose-gateway` gave 101 (seed 783554641), and `kill-gateway`, where the gateway comes back, gave 202 (seed 298410847).

**`process remove` from an older cluster file** keeps a process of the first file that was removed on another host, and `up` then starts it. That file would do so without the removal, which is why the runbook has it copied.
Staged with a gateway: the venue traded and passed `audit`, and the removal of the last live gateway was still refused.

**Recovery with conflicting tails** was suspected, by reading, of waiting for ever. A pull that fails from the log's end is tried next from the commit, where all logs agree, and what conflicts
is then cut. 1,500 seeds of such tails all recovered, and `ConflictingTailsTest` keeps 50.

## The cursor that expired while its client was running

`chaos random --seconds 180 --threads 8 --door all --rate 300000 --seed 598817825` once ended with `cursor_expired`, on 15 cores that were
about five times oversubscribed, with 3.8 million requests waiting and two matching processes just killed, one of them given an old disk. The run's
logs are gone, so this is by elimination: the generator was further behind than the grace, and declines gaps. The first note of this
took the grace for 30 s, the default. `chaos random` sets 15 s (`Scenario.churning`), and 3.8 million waiting requests are 12.7 s of the whole load, so the
slowest of eight threads needed to be only a little behind the average.

| Other way to lose the entries | Why not |
|---|---|
| The grace is dropped above a quarter of the disk budget | After 18 million requests at that rate a matching process held 0.5 GB, against 2 GB |
| A restart or a pause shortens the grace | Both make the marks that it is counted from older, never newer |
| The twin with the old disk answers "trimmed" | Its log has a hole, so it answers "repairing", for which a stream waits. It skips only what its twin has trimmed |
| One shard starves another in the gateway | Staged both ways in the gateway's tests, without effect |

The same seed on an idle host had a result that took 33.9 s, so it does put clients that far behind. The simulator fails any run in which a
cursor expires within the grace, with kills and old disks among its faults. The error now says how far behind the client was.

## Seen on the way to 0.7.0

Each was seen once, and none is explained.

- In the simulator, a FIX session of all accounts sent an order and then a TestRequest while the other partition was paused. It waited 30 s for the reply.
- On a very crowded host, a declined `venue open` gave only the general reason, that it did not fit the venue when it first came. A later run gave the full one. A resent call is suspected.
- `status` called a live member `down`. The member had a loopback host name and a folder of its own.
