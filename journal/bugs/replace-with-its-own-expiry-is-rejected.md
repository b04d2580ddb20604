# A FIX replace that repeated its order's expiry time was rejected

Found by a model tester that attacked the fix for an ignored `ExpireTime`.

**How it showed.** An order that another session had placed, or that a tape of 0.4.0 held, could not be repriced: engines repeat `126`, and got `bad_time`.

**Cause.** The session's table had 0 both for no expiry and for one that it did not know.

**Fix.** An unknown expiry has a value of its own, and is not compared. So for those orders a different `ExpireTime` is again taken and ignored, which the README lists. The cure is to have funds compare it.

**Test.** `FixNamesTest.soMayThatOfAnotherSession`.

**Cost.** None.
