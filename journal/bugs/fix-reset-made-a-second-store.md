# A FIX reset beside an absent partition lost fills

**Found by** a tester, before the release.

**How it showed.** A session that was stored in one partition, and traded in another, logged on with `ResetSeqNumFlag` while the first was away. It never got the fills of its open orders.

**Cause.** Any Logon numbered 1 was taken for a new session, so it got a second store, which then hid the first.

**Fix.** A reset that finds no store is refused while a partition that could have one is away. A Logon numbered 1 without the flag [needed more](fix-logon-numbered-1-made-a-second-store.md).

**Test.** `FixAbsentPartitionTest.aResetMakesNoSecondStoreWhileTheFirstIsAway`.
