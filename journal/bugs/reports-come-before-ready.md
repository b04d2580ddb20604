# A resumed stream brought reports before `ready`

Found by a model that wrote a client from the manual, which took the first message for `ready` and so lost 18 fills.

**Cause.** Reports flow as soon as the gateway has the subscription. `ready` waits for funds to give the session to the connection, a commit later. The tests' own client passed over reports while it waited for `ready`, and so hid it.

**Fix.** The stream holds its reports with the valve that FIX already uses, and opens it after `ready`. If any had come, they are read again from the cursor, which costs one more connection inside the gateway.
Queueing them was the other way, but a backlog has no bound, and funds may take seconds.

**Test.** `WebTradingTest.aResumedStreamIsReadyBeforeItBringsWhatWasMissed`. Every test's stream must now start with `ready`.
