# A FIX Reject outlived a reset, and named a good order

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A Reject that had not been sent followed the reset, with the number of a new order that rested.

**Cause.** A reset brought every unsent message as it was.

**Fix.** It drops Rejects, and takes `RefSeqNum` out of a BusinessMessageReject, which also has the request's id.

**Test.** `FixResumeTest.aResetBringsNoNumberOfAMessageFromBeforeIt`.

**Cost.** A client that resets does not get the Rejects that it had not been sent.
