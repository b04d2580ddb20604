# A pair that 0.2.0 had listed still took a whole purchase as its fee

**Found by** a model tester that had not written the code, from a caveat in the manual.

**How it showed.** After an upgrade, a buyer of one share paid that share as a fee of 5 basis points.

**Cause.** Since 0.3.0 such fees cannot be listed or set, but what was listed before was left alone.

**Fix.** Funds rejects that pair's orders and replaces as `pair_cancel_only` until `pair fees` has made its fees lawful. Its resting orders stay, and meet no taker. Only the leader's decision changes, so old logs replay as they did.

**Cost.** Such a pair stops trading at the upgrade. The simulator and two tests had made up listings with such fees, and lost most of their trades to this rule until their assets got 8 decimals.

**Test.** `OperatorTest.aPairThatAnEarlierReleaseListedWithOverchargingFeesTakesOnlyCancelsUntilTheyAreRepaired`.
