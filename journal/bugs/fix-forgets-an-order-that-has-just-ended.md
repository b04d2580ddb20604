# FIX forgot an order that had just ended

**Found** by a model tester that had not written the code, with a stock QuickFIX trader.

**How it showed.** A cancel that just missed its order's fill got a reject that called the order unknown, and so Rejected.

**Cause.** `EndedOrders` had one place for each hash, so the very next order could push one out.

**Fix.** It keeps exactly the last 2,048, and the status alone of at least 65,536 more, since a sweep can end that many ahead of their cancels.

**Cost.** Up to 2 MiB for a busy session, which it gives back before it would be logged out for memory.

**Test.** `FixNamesTest.aCancelThatComesTooLateSaysHowItsOrderEndedHoweverManyEndedSince`.
