# A deposit that had moved money was answered 401

**Found** by a model tester that had not written the code, who revoked a key while it deposited over HTTP.

**How it showed.** 20 of 267 deposits answered 401, "had no effect", were in the ledger.

**Cause.** A client that stopped failed every open call with its own cause, sent or not, and the door passed that on as final. The same mistake had
three more forms. Funds' `forbidden` to a resend was taken to speak for the first copy. A batch's later chunk, even an empty one for another
partition, spoke for the chunks before it. And the read that follows an operator's action spoke for the action.

**Fix.** The library counts each call's copies. A transfer, timer or operator's action that may have acted fails with the code `unknown`, which is
a 504 over HTTP and WebSocket, and makes a command keep its pending action. One rule, `ClientException.afterEffect`, serves all four.

**Cost.** A Java program sees `unknown` where it saw `bad_key`, `forbidden` or `closed` for a call that had been sent. A forbidden call that was resent
after a failover is also called unknown.

**Test.** `CallsInDoubtTest`.
