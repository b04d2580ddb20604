# Generating load and faults

**Problem.** Time a cluster at 300,000 messages a second and more, without hiding its stalls or adding any, while every
answer is checked.

## Choices

**Traffic ignores the answers.** A generator that cancels only what it knows to be open slows down with the cluster, and no
seed reproduces it. So every order that may rest gets one cancel, filled or not. The books keep their size, at the price of
a few percent of cancels ending `too_late`. The orders that reuse money are scripts too: such an account holds exactly one
order's worth, so its next order can only be paid by the cancel or sale just before it.

**A refused order is withdrawn when its cancel falls due.** Retrying every order until it is accepted would count each wait in
full, but a long outage would then queue without bound and end in a flood of orders that nobody wants. The wait until withdrawal
is counted, and the cancel, which is accepted, waits out the whole outage.

**Bursts are dealt, not drawn.** Every 200 ms hold the same bursts at a random offset, so a five-second run has the stated mean.
5% of messages are in the tenfold bursts, so those bursts decide the p99; `steady` shows the difference.

**A used cluster is renumbered.** The checker expects a new venue. Teaching it to start from any state would have made it larger
and less independent. Bench instead cancels what is open, lists the balances as deposits, finds each pair's `pair_seq` with a
cancel of nothing and its `trade_seq` in the ledger, and subtracts them.

**The generator runs on ZGC.** Its hot path allocates nothing, but sockets, reads and the checker's growth do. With the parallel
collector, pauses of 23 to 54 ms fell within runs of 10 to 30 s; with ZGC they sum to under 1 ms. Five sending threads instead of
two did not lower `send_lag_us` at 300,000 a second on a busy host (p99 3.9 ms against 0.9 ms), so two is the default.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A funds member held 16 MB against a budget of 3.9 MB: each pre-written segment had 256 KiB of slack that the budget did not count | `settlement-lag-small-budget`, which measures the files | The slack is at most a 32nd of a segment |
| The funds log filled a small budget with nothing lagging, since shards snapshot by a fixed amount of pinned log | The same; the process short of disk was not the expected one | That amount is at most an eighth of the budget, and the scenario now insists on a matching process |
| No result for 14 to 30 s, through up to a dozen elections. A new leader spent 152 ms on one turn of resent requests and was replaced. It reloaded its state, won the next election while still replaying, and met the same backlog | `bench` at full size on a busy host; then a 1 s pause of the leader, with turns timed | A turn reads 64 KiB from a connection, not 256, and a member that is replaying does not stand. The gap after a pause became 281 ms |
| A second run on one cluster reported gaps in the ledger's `trade_seq`: bench renumbered the trade object that the ledger's reader decodes the next one from | The test that runs bench twice | It is renumbered only for the call |
| The first snapshot of every process stopped it for 300 to 600 ms, long enough to cost a leader its place: the compressor loaded its native library on the process's thread | `snapshot-stall`, whose `stall_us` was as large for a tiny book as for 3 million orders | The worker makes the compressor. The stall of a small run fell from 412 ms to 4 ms |
| Gaps of 16 and 45 s that were not the cluster's: on a crowded host, two checker threads fell 256 MiB behind at 300,000 a second, and stopped the senders | `settlement-lag` on `venue`, where bench's own progress lines stopped too | One checker thread for each 50,000 a second, and `generator_stall_ms` in the report |
