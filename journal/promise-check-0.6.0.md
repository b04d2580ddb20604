# The check of 0.6.0 against its promises

A model tester that wrote none of the release recorded clients through faults, and judged the records. **The check is incomplete.** No record shows a lost request, a wrong trade or a wrong balance.
But five runs failed, and are not explained. Those were at `a5fc1bd6`, and only the table's last run has the later fixes. The host's 32 cores mostly had a load of 100 to 450.

## The promises

| Promises | How they were checked |
|---|---|
| An acknowledged request is durable and has one outcome; a refused one has no effect; a resend makes no second order | Java, HTTP, WebSocket and FIX clients through kills, pauses, cuts and damaged disks, beside 20,000 requests a second |
| Sequence numbers have no gaps; matching, fees and locks follow the rules; a restart changes nothing | Every event against a book that never restarts |
| Each trade settles once; money is conserved; a read reflects the fills that were told | The ledger and every read against the reports |
| Mass cancels, timers, deadlines, keys and operators' commands hold; streams, drop copies and market data miss nothing | The same records |
| Quotes, stops, auctions, fee classes, firms and relisting | A mixed run over WebSocket and FIX, in which all APIs must agree. It has no book of its own, so it does not judge an uncross's price |
| A resend gets its first answer after a relisting, and other terms do not | Each kind of order, replace, quote and protect, resent across five changes of listing and two failovers |
| Absent partitions, full disks, slow readers, limits and bad input | 23 staged stories |
| Nothing is acknowledged before its sync | Power cuts of a whole cluster |
| What 0.5.0 stored opens whole | An upgrade under traffic |

The rewritten [promises](../docs/promises.md) keep P1 to P10 and each named rule, and leave the APIs' details to their own pages. They add an operator's action as a cause of removal, as it always was.
The page no longer names the 15 s of a shard's recovery, snapshots that do not stall matching, disks that do not fill, or conservation at every position of the ledger.

## Results

| Run | Seed | Result |
|---|---|---|
| One partition | 8501 | Passed: 7 faults, 22,645 recorded requests |
| Two partitions | 8502 | Passed: 6 faults, 12,579 requests. Also with a narrower excuse for `stale` |
| A key with a rate of 200 | 8503 | Passed: 3 faults, 12,954 requests |
| All stories | 8504 | **Failed** two of 23. After a full disk, `send` did not end within 300 s of its start. `partition add --abort` found no split, perhaps since the add had timed out first |
| Those two alone | 8506 | **Failed** in the same way, on a host that was still overloaded. Settlement came back only after about 240 of those 300 s |
| An upgrade from 0.5.0, two partitions | 8505 | **Failed** one promise: 24 HTTP requests had no answer for 13 s, 23 of them sent about 5 s after the gateways' start. No time was left for other faults |
| Power cuts | 8512 | **Failed** twice. Two cuts lost nothing, and then `send` reached no gateway. In a repeat three lost nothing, and then no process was listed as holding the moved settlement |
| The mixed run, two partitions | 8511 | Passed: 2 faults, 10,210 requests |
| Resends | 8510 | HTTP passed. FIX differs, as below |
| Two partitions, at `045ef836` | 8507 | **Failed** too, and not examined: 19 faults, 35,146 requests |

Over FIX, an order that was rejected as `off_tick` does not use up its `ClOrdID`. Sent again with `PossResend` after a relisting that makes its price valid, it is placed, although the manual says that a resend gets its first answer.
51 FIX resends with other terms also passed. Those that were read had a first sending that was off the grid.

## Earlier bugs' scripts

Of 197, 160 ran, and 148 were right each time. These were not, and none was repeated on a quiet host:

- `read-venue-flood-deposes-leaders` failed.
- `sparse-numbers-stall-funds` failed.
- `fix-replaced-orders-lock-session-out` could not be staged.
- `fix-resent-replace-overtakes-later-replace` could not be staged.
- `refused-logons-make-quickfix-skip-fills` could not be staged.
- `sweep-trades-after-expiry-halt-and-freeze` failed: no trade was late, but `audit` ended with status 3.
- `new-twin-makes-venue-refuse-as-disk-full` could not be staged.
- `repair-takes-memory-as-large-as-the-lag` could not be staged.
- `replaced-settlement-twin-takes-the-ledger-along` could not be staged.
- `deposed-leader-calls-new-key-bad` could not be staged.
- `cut-off-gateway-serves-stale-book` could not be staged in one of two runs.
- `deposed-leader-outgrows-its-memory` could not be staged in one of two runs.

## Not checked

Power cuts and those scripts on the final code, a lost zone, a run at 300,000 requests a second, a split or restore among random faults, and bad disks beyond the few that the seeds drew.
