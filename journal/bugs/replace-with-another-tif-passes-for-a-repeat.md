# A replace with another time in force passed for a repeat

**Found** by a tester, a model, by reading. It was staged in a unit test, and not on processes.

**How it showed.** A post-only replace marked `once`, under the id of a plain one with the same price and quantity, got `repeated` and that one's fate, and not `duplicate_id`.
Its sender could take a replace that had traded for its post-only one.

**Cause.** A receipt's fingerprint had the time in force only for a new order.

**Fix.** Under the rules of 0.6.0 it has a replace's too, also when that is `gtc`, so that no new fingerprint equals an earlier one. A copy may match either form,
so a replace from before the upgrade is still known after it. Earlier logs replay as they did.

**Tests:** `OnceTest.aReplaceWithAnotherTimeInForceIsNoRepeat` fails without the fix. `ActiveVersionTest.aPostOnlyReplaceIsStillKnownAfterTheUpgrade` guards the upgrade.

**Cost:** none.
