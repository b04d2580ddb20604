# A FIX replace that repeated its order's expiry time was rejected

Found by a model tester that attacked the fix for an ignored `ExpireTime`.

**How it showed.** An order that another session had placed, or that a tape of 0.4.0 held, could not be repriced: engines repeat `126`, and got `bad_time`.

**Cause.** The session's table had 0 both for no expiry and for one that it did not know.

**First fix.** An unknown expiry had a value of its own, and was not compared. So for those orders a different `ExpireTime` was again taken and ignored, and the order traded after it.

**Fix.** The door keeps no expiry. It passes the time on, and funds, which has every order's, compares it and logs the replace without it. Other APIs still reject any expiry on a replace.

**Test.** `FixNamesTest.soMayThatOfAnotherSession`.

**Cost.** The rejection takes a round trip to funds, and is remembered like any other, so its `ClOrdID` is used up.
