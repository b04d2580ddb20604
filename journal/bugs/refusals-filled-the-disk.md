# Refusals carried funds past its disk budget

Found by a model tester that had not written the code, with both twins of a shard down under load.

**How it showed.** All three members went on growing after `disk_full`, to 130% of their budget and beyond. By reading, the budget also left out a snapshot that was being written.

**Cause.** A refusal is logged, or a resend of its number could be accepted. Every answer, a read's too, also takes a committed batch, and the
leader sealed thousands a second. Nothing bounded either while the log could not be trimmed.

**Fix.** `DiskUse` counts the next snapshot, and says how much room refusals may still take. Below an eighth of the budget, the leader serves `LogQuota`:
it decides what waits key by key and connection by connection, so that a session's refusals share one record, and seals once, up to half a second apart.
Each key is charged for the bytes that it logged beyond its cancels. All keys together earn the room that is left in 12 hours, so that room never runs out, and a key in debt
waits. A gateway's own questions log nothing, so its lease holds.

The first version let the timer of a connected client fire while its renewal waited for the next serving. A timer now does not fire while its key has anything held back,
unless that is of another connection in debt.
It also charged keys alone. A second model tester showed that one FIX session, whose rejects all go to its tape, then shut out every cancel of its key. So the debt is now each
connection's, and a key as a whole is stopped only once it owes ten minutes of the rate. And it refused orders when the next snapshot would pass seven eighths of the budget, which a simulated
venue with large snapshots never got below again. Rationing that venue's short log also kept its FIX sessions from trimming the tapes that made the snapshots large
(`sim --seed 519270366569 --fix`), so a log is now rationed only if it is a quarter of what the leader holds.

**Not taken.** Leaving refusals out of the log, or dropping the requests, breaks the promises about resends and about the order of a session's requests. One pace for all keys
lets one that logs much hold up the cancels of all.

**Cost.** While rations hold, every answer of that partition can take half a second, cancels do not go ahead of their connection's other requests, and a connection that floods
waits longer, its own cancels included. The log still grows by up to 50 MB a day, for which the last sixteenth of the default budget lasts about three weeks. Only the leader's own disk is looked at.

**Test.** `FullBudgetTest` in the simulator, `LogQuotaTest` and `DiskUseTest`.
