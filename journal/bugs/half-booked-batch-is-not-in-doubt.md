# A batch that had moved money failed with `inDoubt()` false

**Found by** a model tester, who sent a deposit and then a withdrawal as one `TransferBatch` during a halt.

**How it showed.** The call threw `venue_halted`, not in doubt, and the deposit had been booked.

**Cause.** Funds refuses a chunk at the first row that it cannot decide, and keeps those before. The library passed four refusals straight to its caller, and `ClientException.afterEffect` let every reason but `forbidden` stand.
So the same held for `at_capacity`, for `overflow` in a later chunk, and for a refused resend of a transfer or a timer whose first copy had no answer.

**Fix.** Such a failure is in doubt, and keeps its code and reason, which say what to wait for. A refusal does not say at which row it came, so a refused batch of several rows is in doubt even if it moved nothing.

**HTTP and the commands were right.** HTTP sends one row, and its 503 means "not decided, or not known". `deposit` and `withdraw` say to run the command again to finish the batch.

**Not a bug.** Reading had suggested that a withdrawal which is refused as `venue_halted` uses up its reference. The reference is bound to its terms, as the manual says of all but 400, 401 and 403, and the same withdrawal is paid
once the venue opens (`OperatorTest`). It cannot be left free: with several partitions, the first must bind it before the account's own is asked.

**Test.** `CallsInDoubtTest`.
