# A few keys together filled the table of orders

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** After a few keys had each rested orders until they were refused, a key with no order got `at_capacity`.

**Cause.** A key may hold three orders for each free place, so each one leaves a quarter of what it found.

**Fix.** The last sixteenth of the table, and of the notes, is in equal shares, for twice as many keys as the venue has, and at least 256.

**Cost.** A key that holds much is refused when the table is fifteen sixteenths full. One key alone still gets seven eighths.

**Test.** `SharesTest.manyKeysTogetherLeaveRoomForOneThatHoldsNothing`.
