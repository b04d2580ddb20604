# A FIX cancel that passed its tape lost its target's name

**Found** by a model tester that had not written the code, with a fuzzer that paused funds partitions.

**How it showed.** After a reconnect, an OrderCancelReject had a hash for `OrigClOrdID`, some dozens of times in a minute's run.

**Cause.** The logs have only the target's number. Its name is on the session's tape, for which a cancel must not wait. The cancel took effect, the block with the name was lost, and the next connection reported the outcome before the engine had resent the cancel.

**Fix.** If the name was lost, the cancel is undecided too, so the engine owes a copy. A `too_late` without a name waits on the tape for that copy (`NamelessRejects`), and takes the order's status when it is sent.
Once the gap is closed without a copy, or at a reset, it is sent with the best name that is known, as before. Other outcomes find their order, and have its name.

Holding all reports until the copy came would have kept their order, but two sides with gaps could then wait for each other. The shard's log has no room for a second label that clients of 0.4.0 could read.

**Cost.** A new record on the tape. Such a reject comes a round trip later, behind later reports.

**Tests.** `FixAbsentPartitionTest.aRejectWaitsForTheCopyThatHasItsTargetsName` and `andComesWithoutItIfNoCopyDoes`.
