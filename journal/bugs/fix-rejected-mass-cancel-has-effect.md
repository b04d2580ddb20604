# A rejected FIX mass cancel had cancelled orders

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** Under a rate limit, 10 of 14 accounts lost their orders, and the report said rejected.

**Cause.** One refused part made the whole a rejection.

**Fix.** Once a part is accepted the others are tried until they are, under an id of the venue's where funds has rejected the client's (`MassCancel`).

**Tests.** `FixCopiesTest.aMassCancelThatHasBegunIsCompleted` and `aMassCancelIsCompletedWhereAnAccountHasUsedItsId`.

**Cost.** Under a rate limit, the report waits until the last part is accepted.
