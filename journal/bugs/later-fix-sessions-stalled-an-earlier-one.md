# A key's later FIX sessions stalled an earlier one

**Found by** a model tester, on real processes, as the rest of [an earlier bug](fix-session-with-a-full-tape-stays-stuck.md).

**How it showed.** With a budget of 48 MiB, 40 sessions each placed orders until `too_many_orders`. The first then cancelled its orders, and heard of none.

**Cause.** A tape must grow before it can shrink. Each session was offered half of the free room, but nothing was kept for it.

**Fix.** With each block a session says how long its tape may have to become. Funds logs that claim, and counts it as taken, so no other tape can grow into it. Claims get three quarters of the room, and the rest is for messages.
A new session is refused as `at_capacity` while the disk budget has under 64 KiB free.

A session that outgrows its claim in a full room is still disconnected. A tape of an earlier release has no claim until its next block.

**Test.** `FixBudgetTest.laterSessionsOfItsKeyLeaveItThatRoom`.

**Cost.** A few bytes in each block's call, and in the funds log when the claim changes. A key's sessions together hold fewer open orders.
