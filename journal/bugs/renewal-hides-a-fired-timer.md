# A renewal said that a fired timer was still running

**Found** by a model tester that had not written the code, who lost a renewal's reply with the leader or the connection.

| How it showed | Cause | Fix |
|---|---|---|
| `was_running` was true after a firing, and false for a stop of a running timer | The resent call found what its first copy had left | A call carries a random token. Funds keeps the answer of each timer's last start or stop, with that token, for 2 minutes (`TimerAnswers`) |
| A late renewal kept 8,928 of 140,000 orders | A timer counted as fired only after its last part | The first part marks it as firing, in the log. Calls are refused retryably until the end |
| By reading: an HTTP `cancel-after` that got 504 could undo a later one | The door's client went on sending it for a minute | It is not sent after its 10 s, counted from its arrival |

Answers and the mark are rows of the timers' table, with timeouts that no timer can have, so the log needed no new record.
Asking first whether the timer runs, and changing it in a second call, was considered. It leaves a stop in doubt, and doubles a start's time.

**Cost.** Two more records in the funds log for each start or stop. A client of 0.4.0 sends no token.

Its session and call id cannot stand in for one. They are the same in a copy after a reconnect, and in the first call of a program that has restarted from a checkpoint, which is owed the other answer.

**Tests.** `TimerAnswerTest`, and `CallsInDoubtTest.aTimersCallIsNotSentOnceItsTimeIsUpEvenIfItWaitedBehindAnother`.
