# After its tab had slept, the console said that every process had restarted

Found by a full run of the tests on a busy host, in `ConsoleTest.aChangeThatThePageDidNotSeeHappenIsNotDatedWhenItReturns`.

**Cause.** An answer that was on its way when the page froze was dated by when the page read it. Every uptime then looked too short, and the next change was dated as if it had been seen to happen.

**Fix.** An answer that took over four seconds is dropped, and uptimes are held against the time at which the page asked.

**Test.** `ConsoleTest.anAnswerThatWaitedInASleepingPageShowsNoRestart`.

**Cost.** The page does not show an answer that took over four seconds.
