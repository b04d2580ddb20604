# The known faults, tried again on 0.4.0

All of this ran at `f133c436` unless another commit is named, on a 32-core host with a load average of 35 to 135. So times here decide nothing.
No run showed a wrong answer, a loss or a crash of 0.4.0. `b99ac88f` changes only how a segment is opened, and only seeds were run again on it.

## Fresh seeds

The aim was 10,000, and 4,085 fitted. None failed. Chunks that were cut short for other work are not counted, and had printed no failure.

| Commit | Seeds | With `--fix` | `checked` | `stayed_down` | `cursor_expired` |
|---|---|---|---|---|---|
| `f133c436` | 2,450 | 200 | 2,233 | 208 | 9 |
| `b99ac88f` | 1,635 | 150 | 1,486 | 145 | 4 |

At `b99ac88f`, `sim --machines 1000` ends `checked` with seeds 149922 and 149924. The code has changed since they failed, so their faults are no longer the same.

## Planted bugs

All 50 apply and are caught. The slowest to show were `ack-before-followers-sync` (seed 380), `ack-before-sync` (86) and `split-cuts-by-other-listing` (52).
The 19 tests that bugs name pass with no bug planted. Seeds 1 to 1,000 were not run without a bug.

This was not `verify/mutations/run`, which builds everything for each bug. The tree was compiled once, and each bug's files were compiled into a folder ahead of it on the class path.

## Wrong answers, losses and leaks

A script used commands, HTTP, WebSocket, raw FIX and the Java library on running clusters of two shards, most with two partitions.
Where a test is named, that test of the repository was run on real processes, which is less independent.

| | Input | Got |
|---|---|---|
| A1 | An old cursor and an old FIX session after a restore; a cursor ahead of the log | `history_ended` at once; `cursor_expired` once the log has grown past it |
| | A restore, with and without the archive | Halted, no orders, withdrawals off. The archive brings back the later trade and freeze. Ledger and `ExecID` name the new history |
| | Funds logs set back ten trades after `down`; both twins of a trimmed shard emptied | `up` fails, and names the cause and the shard |
| A2 | A FIX market sell with `CashOrderQty`; a gateway paused over `pair add`; the same body before and after a listing | `bad_amount`, as over HTTP; served or `not_ready`; `unknown_pair` both times |
| | A resend after the window, with `memory_bytes` at 1 GiB and 1.8 million requests between; a killed `account freeze` run again | `too_old`; one operation |
| A3 | A second Logon with `34=1`; ten malformed orders; a wrong `BodyLength` either way | The first session trades on; each gets its reason; a ResendRequest |
| | A drop copy that was away for 8 s | Its `TransactTime`, and a WebSocket's, is the ledger's time. `GapTest` and `FixStandardTest` pass |
| A4 | `reverse` across partitions | On the stream, drop copy and market feed, and marked in `history` and `trades` |
| | 200 resumes after tag 77; 40 from `onCheckpoint` | Never `UNKNOWN` or tag 0; equal books. `MarketMakersTest` passes |
| | A text `ClOrdID` cancelled by its id as a double; 21,439 fills | Cancelled; all of them |
| A5 | Fees on an asset with no decimals; 13 and 18 decimals; six rows of totals | Each refused, with what to do |
| | The leader's wall clock an hour ahead for over 10 s, by a preloaded library, then a restart | No early expiry, orders with an expiry accepted, trade times within 33 ms of the true clock |
| A6 | 120 altered cursors with valid checksums | No process ended. The label that reads as a log entry is in `WithdrawnTrustTest`, which passes |
| | Funds paused for 2.3 s; an order in flight at a disconnect; `key cancel-orders` | 503 and no logon; none left open; only that key's order goes |
| A7 | 560,000 one-row batches with `memory_bytes` at 3 GiB, 562 sent again, a restart | Each applied once, and transfers go on |
| | 8,000 keys issued and revoked; 4,500 FIX sessions of one key in turn | None refused. The first key stays revoked, and its name used |
| | tmpfs; Arabic digits; `lost+found` in the logs of a member that is behind | Refused; starts; starts |
| | A twin moved to a 96 MiB heap; `audit` with a process away | Declined; fails as incomplete |
| A8 | The console in Chromium | `ConsoleTest` and `ConsoleTroubleTest` pass |

The manual still said that revoked keys count toward the limit of about 6,000. That is corrected.

## One client, and one sick machine

`chaos SCENARIO --accounts 2000 --rate 3000 --warmup 3 --shards 4`, once each, with no violation.

| | Scenarios | Seen |
|---|---|---|
| B | `giant-sweep` and `mass-expiry` with 300,000 orders, `vain-foks`, `abandoned-reads`, `labelled-flood` for 30 s | No election and no refusal. Another key waited 84 ms at most on another shard, and 194 ms on the same |
| D | `cut-from-gateways`, `cut-from-matching`, `slow-disk-funds-leader`, `stalling-disk-funds-leader`, `full-disk`, `slow-link-funds-leader`, `narrow-link`, `slow-link-gateway` | No refusal. `longest_slow_ms` was 800 to 2,800 |
| D | `leader-dies-in-recovery`, `kill-everything`, `leaderless-partition` | Gaps of 0.9, 4.2 and 6.1 s. The last refuses orders, as it should |

## Folders of earlier releases

Each release took 15,000 requests a second from `send`. Settlement and then matching were paused, and every process got `kill -9`. About 4,750 orders were open,
and 1,800 accepted requests had no result, about 100 of them replaces. This ran on 0.3.0 with two partitions, on 0.3.0 with one (at `13cacf32`, the same code), and on 0.2.0 with two.

- After `up` with 0.4.0, trades, orders and balances equalled, row for row, those of the old release started on a copy. Every fill that had been told was in the ledger.
- 100,000 more requests cancelled, replaced and filled the old orders. With everything cancelled, nothing was locked and each asset summed to its deposits. `audit` passed before and after.
- 0.3.0 then refuses the folder within 5 s: `a snapshot's state has format version 2, and this release reads version 1; run the release that wrote it`. It changes only the members' `term` files.
- **0.2.0 does not refuse it cleanly.** Funds stops with `unknown funds change 37`, and its matching processes start without the newer snapshots; 86 files changed. 0.4.0 then opened the folder with the same balances, and `audit` passed.

## A clean clone

`./kestrel demo` passed in 61 s with an empty Maven repository of its own, into which it fetched 90 MB.

## Not tried

- Sections C and E, and B and D at full size or on separate machines. `kill-everything` stood in for a power loss.
- Core claims under `PrivateTmp` or in containers, CPU quotas, and each process's share of memory.
- `audit` with an archive that cannot be read, the mark of a reversal in `fills`, and the limit of 65,536 FIX sessions for all keys.
- `./kestrel test` from the clean clone.
