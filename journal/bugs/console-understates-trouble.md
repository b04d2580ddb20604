# The console understated three kinds of trouble

**Found by** a model tester, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A stopped standby was only "behind", and was not mentioned in a halt | The lag was tested first, and the standby only if nothing else was wrong | Not being ready comes first, and is said beside any stoppage |
| A paused pair whose shard died was logged as open | Only a shard's twins tell of a pause, and their silence counted as none | A pair with a breaker and no live twin is shown as out of sight |
| At 1280 px, 64,999 was broken into "64,99" and "9" beside a long label | Every cell could break anywhere, and the label took the room | A cell of up to 12 characters does not break |

The first fix left such a pair out of the top line, which could then say that every pair was halted. A second model tester found that.

**Tests.** `ConsoleTroubleTest.aStoppedStandbyIsCalledNotReadyEvenInAHalt` and the next, which both fail without the fix.
