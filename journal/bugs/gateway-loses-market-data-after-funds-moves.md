# Gateways lost market data and the ledger once funds had moved

**Found** by a model tester that had not written the code, who replaced all three funds members by the runbook.

**How it showed.** Running gateways served no depth, `history` or post-trade feed, while `status` called all live.

**Cause.** Those readers make their own links when first used, and dialled the addresses that the gateway had read at its start.

**Fix.** They start from the addresses in the gateway's latest venue (`ApiServers.spec`).

**Test.** `BrokenApiTest.theApisFindFundsWhereTheVenueHasMovedIt`.

**Cost.** None known.
