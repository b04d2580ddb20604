# A FIX order that first arrived as a copy got no answer

**Found** by a model tester that had not written the code.

**How it showed.** An engine stored an order while it was disconnected, and sent it with `PossDupFlag`. Another session had used its `ClOrdID` for the same terms. It got neither a report nor a reject.

**Cause.** Any receipt under the id was taken for that of the message's own first copy.

**Fix.** The tape has the number of the last message whose order may have left for funds. A copy with a higher number has had no earlier one there, so it is a duplicate like any other.
A duplicate whose rejection was lost with its gateway is still taken for a copy, and so is one from before the first Logon of an engine that brings its numbers from another session.

**Cost.** A number in each block of the tape.

**Test.** `FixNamesTest.anOrderThatFirstArrivesAsACopyIsADuplicateIfItsClOrdIdIsTaken`.
