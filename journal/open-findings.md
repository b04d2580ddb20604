# Findings that are not explained yet

Open bugs are in the README's [known issues](../README.md#known-issues), and not here. Figures are from release 0.4.0 or earlier, unless a later commit is named.

- **The live p99 is 2.3 to 3 times its usual value while one twin of each shard restarts** on the same host. [Four designs](restart-cost.md#the-live-twins-latency-missed) changed little.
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
| Funds members | At the first start after an upgrade from `a553feb1`, a member has no saved moves until its state has loaded, so a replaced machine might count. A gateway's undone move can come back. `restart` and `hand-over` choose by the cluster file |
| Restores | One backup that is restored twice may give two venues that pay. So may a backup from before `standby init`, with `--no-archive`, and a standby's backup after a forced detach that never reached the witness. An earlier history on the same storage, a copy of the archive, or any `--archive` passes for the old cluster's, which then gets no notice. A second restore may lack old logs that the first has yet to copy |
| Archives | Storage that was never mounted passes for the archive, and `down` can succeed over damage. The background copy marks a folder as done while one of several old archives is away. After a gap in the ledger, `backup --to` and `standby init` fail. With scheduled backups off, an upgrade stops the expiry until the next `backup` |
| The standby | A healed member can lack `witness.toml`. A smaller standby is ready until it runs out of memory. A witness in a folder is not probed. `force-recover --list` names the later pieces of a long step as lost |
| Reads | The gateways' lists and `orders --closed` do not wait for an uncross. `audit` passes another partition's trades for 2 s after a halt |
| Memory | Full books beside full backlogs can exceed matching's heap. No limit counts a breaker's prices, or funds' `PartFills` |
| FIX | A resent MassQuote was told `shard_recovering` although its first copy had applied (seen once). A ladder that cannot be counted after a gap keeps its account in a mass cancel's reach |
| Freezes | An unfreeze that was only ever refused as `rate_limited` could undo a later freeze, and a paced freeze could land after a later unfreeze |
| Splits | Moving accounts' timers wait for a split's end. Only the Java library makes a freeze wait for the new partition |
| Retries | They were refused as `overloaded` behind a jammed account (seen once). A withdrawal that is refused as `venue_halted` has used up its reference |

[Unreleased work](unreleased-work.md) names five more.

## Testers' leads that nobody has followed

- `down` failed twice just after the second `kestrel archive` of a move to a bucket, although the bucket was whole. With a hung bucket it takes 21 s to fail.
- An archive file that was overwritten with garbage longer than the log stays long once it is mended, and `restore` then warns of a gap that is not there.
- A read beyond its key's rate is retried by the gateway, and ends as 504 where the manual has 429.
- By reading, an HTTP copy of a WebSocket's `cancel_after` binds the timer to no session, so its firing may not stop that session's orders on their way.
- `send` saw a gap of 7.8 s, probably during a split, at a load average of over 90.

## Explained, and not fixed

A funds member that also holds 3 million open orders took 6.5 s to restart at the worst moment, since [replay has one thread](restart-cost.md#figures).

One key can still make other shards wait over 100 ms, though nobody is refused ([figures](bounded-work.md#pieces-are-not-enough)). `chaos largest-calls` gave 147 ms, as a mass cancel is one step.
`chaos fan-out` gave 1.5 s. Since [a key's crowd takes turns](bugs/a-keys-crowd-slows-its-gateway.md) it gave 320 and 508 ms, with no violation
(`--accounts 200000 --rate 20000 --shards 4 --pairs 8 --seed 743363660`, with no warm-up, on a host at three times its cores). In a profile, one gateway's loop spent about a second copying the sweep's 200,000 events
for that key, and a few ordinary clients left it. A key's copies have fixed prices, for warm code on a core of its own, so there they took the whole loop and not a quarter. Charging measured time would end that, and was not tried.

On 4-core machines the planned warm-up ends early, so a member's [first time as leader](failover.md#the-runs) can take over 2 s to clear a backlog.

A funds follower that catches up on more log than its budget can take it faster than it trims. With a budget of 8 MiB, orders were then [refused for up to a second](bugs/slow-follower-filled-a-small-budget.md).

## Explained, and not bugs

**The checker held up `chaos settlement-lag` for 7 minutes** at a load average of 80 to 120, with the sender far behind its schedule. Two of its account threads were busy all that time, and the cluster's notes show nothing.
Each read is compared with all of its account's undecided effects, which is the likely cause.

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

## Two seeds of `sim --auctions --fix`

Of 300 fresh ones at `0733a783`, these made no progress, and they still fail at `d36fabb4`. Neither showed a wrong answer. 

**399651306626:** a session's requests stayed unanswered [behind a growing queue](bugs/session-starves-behind-a-long-queue.md). That has been fixed.

**399651306665** [is fixed](bugs/emptied-member-refills-its-archive-slowly.md).
