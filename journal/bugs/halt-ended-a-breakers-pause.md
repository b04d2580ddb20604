# A halt of the venue ended a breaker's pause

**Found by** a model tester, once, at `b4da2586`. After `venue halt` and `venue open`, a paused pair uncrossed at once.

**Cause.** A halt moves a collecting pair to `suspended`, and that step cleared the pause's end. Opening then could not tell a pause from an operator's auction. It happened every time.

**Fix.** The pause's end survives the suspension. If the venue opens before it, the shard reports `breaker` again, with the same end. `pair state P open` still ends it.
Stopping the pause's clock during the halt was not chosen: clients have been told the end. The checker accepts a second `breaker` only with the first one's end, and before it.

**Tests.** `BreakerRulesTest.aPauseOutlastsAHaltOfTheVenue`, which failed before the fix, and the two stories after it.
