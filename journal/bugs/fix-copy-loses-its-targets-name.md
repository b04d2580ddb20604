# A FIX cancel that first arrived as a copy lost its target's name

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** After a reconnect, its OrderCancelReject had a hash for `OrigClOrdID`.

**Cause.** A copy's name was never stored, since its outcome might have come already, and nothing would then remove it.

**Fix.** It is stored once funds accepts the copy as new. A second model tester found the name lost too if the target was on its way and then refused, so it is now stored for such a target.

**Test.** `FixNamesTest.aCancelThatFirstArrivesAsACopyKeepsItsTargetsNameThroughAMove`.

**Cost.** One more record on the tape for such a cancel.
