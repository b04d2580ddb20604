# A late first answer let a slow clock date trades back

Found by a model tester that had not written the code, on real processes.

**How it showed.** One member was out, and the other two restarted, one with a clock 1.5 s slow, while the sound one's packets were held up for 2 s. Long after the link was sound, trades were dated 1.5 s before their orders, and an order was accepted after its `valid_until`.

**Cause.** A first answer so vague that a member's own clock fitted it counted as agreement. The slow member called its time sure, and the other took it.

**Fix.** A vague first answer gives only a guess, which the first sharp one replaces. Trying that only for a clock with a known skew left out one that goes wrong while its machine is down.

**Test.** `VenueClockTest.slowFirstAnswersGiveAtMostAGuess`.

**Cost.** Members that start together keep their first guess, and run on their monotonic clocks, for as long as every answer takes over 100 ms and fits their own clocks.
