# Setting a wrong clock moved the time of two members that had restarted

Found by a model tester that had not written the code, on real processes.

**How it showed.** One member was out, and the other two restarted, one with a clock 3 s fast. They rightly went by the other. The fast one was then set badly, on an idle venue.
Set 3 s slow, it dated trades 3 s before their orders. Set 0.8 s fast, it made an order with 0.6 s left `stale`.

**Cause.** Between clocks over a second apart the time stays a guess, which was made afresh at each answer. After the step the skews no longer fitted, so the members took the later clock, or that nearer to the last stamp.

**Fix.** A guess that the skews chose, on a prompt answer, stands while either clock still shows it.

**Not taken.** Calling such a time agreed would be shorter. But members write their skews against their own guess, so a wrong guess would confirm itself, and end the doubt that keeps expired orders from trading.

**Tests.** `VenueClockTest.twoMembersThatPassedOverAClockDoNotFollowItWhenItIsSet`. `aWrongGuessStaysInDoubtUntilItsClockIsSet` guards the other side, and passed before too.

**Cost.** None.
