# A timer fired while funds could not commit

**Found** by a model tester that had not written the code, in a record of random faults, and then by killing the leader's two followers.

**How it showed.** A connected client's order was cancelled as `disconnect` when the followers returned.

**Cause.** A renewal's reply waits for its batch to commit, and a client renews only once it has the last reply. The leader's timers ran on, and fired into a log that later committed.

**Fix.** A timer runs from the commit of the batch that has its last reply. A leader that cannot commit could not cancel anything meanwhile either.

**Cost.** A timer fires later by the time of one commit.

**Test.** `TimerAnswerTest.aTimerDoesNotRunWhileItsRenewalCannotBeAnswered`.
