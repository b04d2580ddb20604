# The audit failed for good once a frozen account's payout was rebooked

**Found by** a model tester, who followed the runbook in its order.

**Cause.** The audit took every withdrawal of a frozen account for a violation, though a rebooking only records what had been paid. Booking by hand had the mirror fault: it was rejected as `account_frozen`.

**Fix.** Neither a freeze nor the audit's check of it applies to a booking.

**Test.** `PayoutLogTest.custodyPaysNothingThatIsBookedByHandAndFollowsTheOldVenueBack`, and `PayoutTest.aFrozenAccountsPayoutCanBeBookedByHand`.
