# A FIX message was taken for a copy of another

**Found** by model testers that had not written the code, on running processes.

**How it showed.** A firm's kill switch always used the ClOrdID `KILL`. When the second one first arrived as a resend, it was answered as accepted and cancelled nothing. With `PossDupFlag` that took several partitions, and with `PossResend` any venue.
A cancel, replace or order that reused a ClOrdID in the same way got no answer.

**Cause.** Funds said only that it had a request with this id and these terms. The door guessed from the session's tape whether that was the message's own first copy. But a cancel must not wait for a tape that is in an absent partition,
so the tape cannot know all that has left. [Three patches](fix-order-that-arrives-as-a-copy-gets-no-answer.md) each traded one of those two needs for the other.

**Fix.** The fact is now kept where the request is decided, in the same commit. Each message has an *origin*: its `MsgSeqNum` plus a number that is drawn when the sequences start, and is on the tape before any request is read.
Funds keeps it in the receipt. When a copy is turned down, the door asks, as it did before, what became of the first, but now of the one with this origin. Another's receipt counts as none, so the answer is `duplicate_id`.
Nothing is asked before a request leaves, and funds admits requests as it did, so nothing can overtake, and other APIs' copies still get the first answer. A mass cancel no longer waits for its tape.

A message with `PossResend` has a new number, so nothing tells it from a new one. An order, cancel or replace gets its order's status, which is true either way. A mass cancel is now `duplicate_id`. If it covers further accounts, the report lists those that had the id as `not_cancelled`,
since trying them under another id would take later orders.

A message from before the session's first Logon, or its first after the upgrade, may have reached funds without this origin: an engine that changes its key or `SenderCompID` resends all that it has. Nothing can tell such a copy from a new message with the same id and terms.
A mass cancel with a used id is then `stale`, whose text leaves open what the first did. Other requests are taken for copies, as they were. Holding them to the origin was tried, and `FixSessionTest` showed that it calls a filled order rejected.

**Considered.** Putting the origin in the receipt's fingerprint would have made a copy through another API a duplicate. `OrigSendingTime` does not identify a message, since an engine that lacks it may give the present time.

**Cost.** For each FIX request, four more bytes in its receipt and on its way to funds, and a record of about nine in the funds log; not benchmarked. A receipt that grows by a word takes a fifth more room. Two messages share an origin once in 2^31.
A `PossResend` mass cancel whose first was accepted is told `duplicate_id`, not that.

**Tests.** `FixOriginsTest`. `FixMemoryTest` made its copies out of other sessions' cancels, which are now answered. It makes true ones, and the bound on their names, which true ones hardly reach, has moved to `TargetNamesTest`.

**The rest was fixed in 0.6.0.** A request from before the first Logon that is taken for a copy now gets its order's status, which is true whether or not it is one. It had been called impossible because only
"accepted" and "duplicate" were weighed. `FixOriginsTest.anyOtherRequestFromBeforeThenBringsItsOrdersStatus`.
