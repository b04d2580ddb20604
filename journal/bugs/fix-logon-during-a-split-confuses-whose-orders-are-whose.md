# A FIX Logon during a split confused whose orders were whose

**Found** by a model tester that had not written the code, while it tested the clients on running processes.

**How it showed.** Sessions that logged on during `partition add` got other sessions' orders and fills, for good. After a gateway's death, some never heard of their own first order.

**Cause.** There were two. A session took its short number in the parent for its number in the new partition too, which holds only if it attached before the fork. And it wrote its
number in the new partition to the tape only at its next event, after its order had left.

**Fix.** No request leaves before the tape has the session's numbers. A request is the session's if this connection's client says so, or if its number fits and, for an order, the
tape has its note from before it was sent. For other requests, a parent's number counts only until the new partition's is known.

**Test.** `FixResumeTest.sessionsThatLogOnDuringASplitGetTheirOwnReportsAndNoOthers`.

**Cost.** A session's first request after a Logon or a split waits for a write to its tape.
