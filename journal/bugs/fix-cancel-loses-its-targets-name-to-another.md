# A FIX cancel lost its target's name to another with its ClOrdID

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** An OrderCancelReject had a hash for `OrigClOrdID` if the cancel had been sent again before its outcome, or if another account of the session had used the same ClOrdID.

**Cause.** The names were kept by the request's id alone, and any request under that id replaced or removed the name.

**Fix.** They are kept by account and id, with the number of the message that gave each. Another message replaces a name only once funds has accepted it, and removes none.

**Cost.** A number more in the name's record on the tape.

**Test.** `FixNamesTest.aCancelKeepsItsTargetsNameWhateverElseUsesItsClOrdId`.
