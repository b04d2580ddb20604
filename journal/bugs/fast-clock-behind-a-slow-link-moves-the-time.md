# One fast clock behind a slow link moved the venue's time

Found by a model tester that had not written the code, on real processes.

**How it showed.** A follower's clock was 1.5 s fast, and its link held 2 s of queue for a while. All three members then jumped ahead: trades were dated after their answers, and orders were `stale` a second early.

**Cause.** A member took its own clock for the middle one whenever it lay within the bounds of the others' readings, however wide those were. It then called that time sure, and the others take a later sure time at once, as a sign that they were suspended.

**Fix.** A time that is set moves only as far as the readings prove. A member that has just started, and has only vague readings, still goes by its own clock, but does not call that sure until an answer shows that it is not ahead.

**Test.** `VenueClockTest.aFastClockBehindASlowLinkMovesNobodyElse`.

**Cost.** None.
