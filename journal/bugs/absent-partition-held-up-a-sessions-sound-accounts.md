# What waited for an absent partition held up a session's sound accounts

**Found by** a model tester, on real processes with two partitions, in three ways. [A reversal](reversal-in-an-absent-partition-silenced-a-fix-session.md) was a fourth.
The habit was the same: a wait that belongs to one partition was kept once for the whole session.

| How it showed | Cause | Fix |
|---|---|---|
| After one cancel for the absent partition and 65,535 MassQuotes, a maker's FIX session was no longer read. Its old prices traded | The store kept the number of every message that was answered behind the oldest undecided one, and that set has a limit | Past 16,384 the store keeps the reverse: the last number read, and the few before it that are undecided |
| A WebSocket asked for `cancel_on_disconnect` there, and sent an order. Its other cancels waited for a minute | The order waited for its timer before the client looked whether the partition was away. And only requests, of which it had sent none, could show that | A timer's start counts as waiting for its partition, and the order is refused after half a second. Each thread's `BlockingClient.send` now waits alone |
| Every FIX order behind a mass cancel of a sound account was refused as `overloaded` | One flag said that an order had waited in vain | It holds for that order's partition only. For each account it would have cost the session 2 s again and again |

**Options for the numbers.** Ranges would need no new idea, but accepted orders and heartbeats are not in the set, so a mixed session's ranges are as many as its messages. A higher limit only buys seconds, and each restatement writes the whole set.
Always storing the undecided ones would write up to 8,192 numbers in each block of a busy session. Folding only when the set is large costs nothing until a request is stuck.

The fold covers every message, so a Logon whose number lies within it is refused as too low. Otherwise an engine that had lost its numbers would have new messages skipped as copies.
A gateway of 0.7.0 cannot load the records, so the fold starts with `upgrade finalize`.

**Left.** A reset on the open connection still waits for the request. So does the retirement of replaces' names, and a session's retry of a mass cancel's refused part, if it named no `Account`.
A WebSocket's order still waits, with all behind it, for a timer's start that the key's own rate has put off.

**Tests.** `SoundAccountsTest`, with the planted bugs `answers-pile-up-behind-a-waiting-request`, `timers-start-hides-an-absence` and `one-overdue-mass-cancel-refuses-all`.
