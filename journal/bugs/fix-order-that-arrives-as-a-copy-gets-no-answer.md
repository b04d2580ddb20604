# A FIX order that first arrived as a copy got no answer

**Found** by a model tester that had not written the code.

**How it showed.** An engine stored an order while it was disconnected, and sent it with `PossDupFlag`. Another session had used its `ClOrdID` for the same terms. It got neither a report nor a reject. A mass cancel that reused its `ClOrdID` in this way was called accepted, and cancelled nothing.

**Cause.** Any receipt under the id was taken for that of the message's own first copy.

**Fix.** The tape has the number of the last message whose order or mass cancel may have left for funds. A copy with a higher number has had no earlier one there, so it is a duplicate like any other.
A duplicate whose rejection was lost with its gateway is still taken for a copy, and so is one from before the first Logon of an engine that brings its numbers from another session.

**Cost.** A number in each block of the tape. A mass cancel now leaves behind its record on the tape, as an order does, and so waits if the tape is in another partition.

**Tries that failed.** At first it waited for good, and a second model tester showed that it was then lost whenever that partition was away. Next it left after a wait under an id of the venue's, so that its copy would not be called a duplicate. That copy acted again.
Having the copy ask funds about that id let a replace overtake it, and made it wait for the key's rate, and the client's own id was still unknown to funds; a third tester showed all three.

It now leaves after two seconds under its own id. With several partitions, a tape whose last connection did not note its end therefore proves nothing, and copies from before the next Logon are taken for copies, as they used to be
(`FixAbsentPartitionTest.aMassCancelActsOnceAlthoughTheSessionIsStoredThere`).

**Test.** `FixNamesTest.anOrderThatFirstArrivesAsACopyIsADuplicateIfItsClOrdIdIsTaken`, and the same for a mass cancel.

The number on the tape has since given way to [an origin in the receipt](fix-message-is-taken-for-a-copy-of-another.md), which ends the cases that were left, and the mass cancel's wait.
