# The payout log

**The problem.** A restored venue and the old one could both pay. 0.6.0 had the new venue find every rival and post a notice in its archive, and a venue that heard nothing went on paying.
Four rounds of patches each left another way to miss a rival; the last was two network file systems with one name. A restore also undid withdrawals that had been paid, and nothing knew which.

| Option | Why not |
|---|---|
| More marks and notices | Silence still means "go on" |
| A payout lease from a witness | It trusts clocks, clones share it, and the restored venue never learns what was paid |
| Only a token that custody enforces | Custody's code cannot be tested here, and the undone payouts stay unknown |
| **A log of conditional writes, and an epoch for custody** | Chosen. It costs each withdrawal one shared write and a second commit |

[The manual](../docs/payouts.md) has the design. These choices were made while building it:

- **Funds logs each record that it reads, whole.** Followers then apply the same function to the same bytes. With several partitions, each logs the others' payouts too.
- **"The log lacks it" needs no index.** Every withdrawal in the funds log is behind the cursor or in the queue, so a payout that is read and is not in the queue was undone.
- **The freeze is not the operator's list of frozen accounts.** That list travels whole with the venue, and a restore can undo payouts of any number of accounts.
- **A rebooked payout is remembered by its batch and row,** and does not advance the batch. A retry passes over it, and decides the batch's lost deposits and later rows as usual.
- **Readers of the ledger wait by a transfer's count, not by stamp.** A leader does not know a batch's stamp when it decides, and both halves of a split keep the queue.
- **A restore activates the latest rules,** since only this release runs in the new folder, and the claim needs them.

## What was wrong at first

The design had a restored log's unrecorded withdrawals recorded after its claim. The model found a double payment in 20 steps: the old venue debits, and loses the race to a claim; custody's retry is paid by the new venue under
another id; then the old log is restored, claims, and records its own. A log that reads a foreign payout from an account with an unrecorded withdrawal now pays nothing more (`KEEPS_UNRECORDED`).
Crediting that withdrawal back would let it go on, but needs a new kind of ledger record, and readers that skip the first.

A switch that let a venue pay with no claim gave no counterexample. The conditional write alone keeps two venues from paying the same money; the claim is what makes one of them stop.

## Cost

A file of 100,000 withdrawals, on one host with two shards and a folder as the witness, timed as the whole command. Other work kept the host's load above 60, so only the ratio means anything.

| | Three runs |
|---|---|
| 0.6.0 | 3.4, 2.7, 3.0 s |
| This release, before `upgrade finalize` | 3.9, 2.8, 3.8 s |
| With the witness (17 records a file) | 2.7, 2.6, 2.3 s |

A restore that had undone those 300,000 claimed and booked them in 4.8 s.

Eight HTTP clients then sent single withdrawals, each retrying under its reference, on a host whose load was 100 to 160. So these show orders of size only. In each run the ledger ended with every reference once, and the balances agreed.

| Witness and venue | Median, longest | A second | Faults |
|---|---|---|---|
| A folder, one partition that was split twice under the load | 30 ms, 0.3 s | 230 | Leaders killed; a restore from before both splits, beside the running venue |
| A folder, two partitions and a standby | 40 to 70 ms, 0.6 s | 170 | A planned switch, and a forced promotion back |
| SeaweedFS, one partition | 71 ms, 0.2 s | 110 | Leader killed; the server paused for 14 s; a restore beside the running venue |
| SeaweedFS, two partitions | 195 ms, 2.4 s | 14 | The same |

**Partitions race for each number,** and SeaweedFS keeps the loser of a conditional write waiting for about 2 s. A log for each partition would end that, but a claim would then have to take every log, and the proof rests on there being one. A file's rows share records, so it is not built.
A claim that was 6,700 payouts behind in the bucket took 22 s, with the old venue still paying: a request reads at most 16 records, with three round trips each.

The same wait made the check of a new witness take over three minutes, with its twelve races one after another. Side by side they take 5 s, or about 15 s on a server that has just started.

## A leader that cannot reach the witness

| Option | Why not |
|---|---|
| Hand over after any failure | A witness that is away for all would keep the lead going round, and each turn holds up orders |
| Every member reads the witness each second | Three times the requests, for a rare fault |
| **A leader that has failed for 2 s asks its followers to read, and hands over to one that could** | Chosen. Followers do not try a write, so after a failed write a member does it only once in 30 s |
