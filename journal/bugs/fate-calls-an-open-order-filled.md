# A fate called an open order filled

**Found** by a model tester that had not written the code. An HTTP order with the id 5 filled, and `send` then placed a plain order with that id.

**How it showed.** `/v1/orders` listed the order, and `status` called it `done` and `filled`, for up to an hour.

**Cause.** The id names two requests, and funds answered for the one with a receipt.

**Fix.** An open order comes first. A copy of the earlier request, and a FIX trade cancel, still get the earlier one's fate.

**Not taken.** Rejecting the plain order. The manual allows it, and every plain order would pay for a lookup among the receipts.

**Cost.** While the later order is open, the earlier request's fate is had only by sending it again.

**Test.** `FateTest.anOpenOrderIsNotHiddenByAnEarlierRequestWithItsIdButFromThatOnesCopy`.
