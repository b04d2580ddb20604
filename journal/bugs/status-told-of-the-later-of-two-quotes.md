# `status` told of the later of two quotes

**Found by** a model tester, once. A model then staged it in the simulator.

**How it showed.** A FIX quote, and then one over HTTP on another pair, had the same id. `status` told of the second.

**Cause.** FIX quotes' receipts are kept apart, so that an order may have the id, and were read only if no other request had it.

**Fix.** They also come before a later quote's. A FIX quote that is itself the later one takes no such place.

**Test.** `FixLaddersTest.theStatusOfAnIdIsThatOfItsFirstQuoteThroughAnyApi`.
