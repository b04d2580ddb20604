# A FIX resend gap-filled reports that were four numbers old

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** With 30,000 orders open, a session that asked for its last 500 numbers got a gap fill over fills.

**Cause.** The last MiB that stays was counted in bytes of tape, and a restatement of the orders alone was more.

**Fix.** It is counted in bytes of messages (`StoredMessages`). That alone would let a quiet session's tape grow without end on its records of progress, so a tape that is mostly other records has its messages written again behind a restatement.

**Test.** `FixResumeTest.theLatestReportsOfALargeSessionStayForResendingThroughAMove`.

**Cost.** A quiet session's last messages are written to the tape again now and then.
