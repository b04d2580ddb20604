# A cursor of the feed of orders fitted only the gateway that made it

**Found by** `OrderFeedTest` and by a model tester, within minutes of each other. No release had it.

**How it showed.** Another gateway, or the same one after a restart, called the cursor damaged.

**Cause.** The feed joined the cluster's secret to a text to sign with. A change made at the same time turned the secret into a supplier. The join still compiled, and signed with the object's name.

**Fix.** It signs with the same secret as the ledger's cursors.

**Test.** `OrderFeedTest` takes each last cursor to the other gateway. It failed 60 times of 60 without the fix.
