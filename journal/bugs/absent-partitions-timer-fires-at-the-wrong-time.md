# An absent partition's timer fired late, at once, or after its stop

**Found** by a model tester that had not written the code, on real processes with two partitions.

| How it showed | Cause | Fix |
|---|---|---|
| After one change of the order log's leader, a timer of 10 s fired at 18.4 s, and its bid traded at 14 s | Only that leader's memory had the length of the silence | The log has the time at which it began |
| A first timer of 8 s, started as the partition returned, was answered `fired`, and its account's orders were cancelled | The partition fired every timer whose timeout was within the absence, also one that the order log had never known | The order log names the timers that it has fired |
| A timer whose stop had been confirmed cancelled the orders, and then said `stopped` | Only a start waited for the order log | Every call waits. A stop or a longer timeout that came too late is answered `fired` |

[The design](../absent-timers.md) has the options and the costs.

**Tests.** `AbsentTimersTest`: `timersRunOnThroughChangesOfTheOrderLogsLeader`, `aTimerThatStartsInTheAbsenceRunsFromItsAnswer`, `aTimerWhoseStopWasConfirmedCancelsNothing` and `aChangeThatTheOrderLogMissedIsAnsweredWithTheFiring`.
