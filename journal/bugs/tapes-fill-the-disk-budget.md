# FIX sessions' tapes filled the disk budget, and orders stayed refused

Found by the simulator (`sim --seed 23953943421 --fix`), and on real processes by a model tester that had not written the code.

**How it showed.** Every consumer had caught up, and orders were still refused as `disk_full`.

**Cause.** Tapes are in every snapshot of funds, and their room followed the heap alone. With a small budget, two snapshots and the next one passed it. In the seed the tapes held
confirmed messages, which are let go only once room is tight. On real processes they held what absent sessions had not confirmed, which nothing may let go.

**Fix.** `SessionStoreBudget` steers tapes towards a twelfth of the budget, and a key's towards a quarter of that. From half of either, confirmed messages go. Each reply also tells
the session how much it may leave unconfirmed, which is a quarter of what is free. Beyond that it stalls, and so makes no message that would have to be kept. Only at a sixth of the budget is
a key that is over its share treated as when memory is full. The default budget leaves the limits as they were.

**Not taken.** Lowering the hard limit alone. One slow client would reach it before it stalled, and could then never log on to confirm, since a Logon is written too. So could every
session of a venue whose budget is lowered, which is why a leader allows a little more than it has inherited. Leaving tapes out of the count would let the disk pass the budget.

**Cost.** With a budget under 12 GiB, sessions keep less for resends, and stall sooner, than memory alone would have them. A session's open orders are on its tape, and count.
Two replies between processes have one more field.

**Tests.** `FixBudgetTest.sessionsThatConfirmNothingLeaveRoomForOrdersAndAreOwedEveryReport`, `SessionStoreBudgetTest`, and the seed in `SeedsTest`.
