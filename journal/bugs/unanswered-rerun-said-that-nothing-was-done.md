# A rerun that got no answer said that nothing was done

**Found by** a model tester, from reading [an earlier fix](pair-could-not-be-opened-again.md).

**How it showed.** It did not: two stagings failed. With a standby attached, a rerun sends its action, waits 2 s, and gives up if the action does not hold. It then said that nothing was done, though a call that is held up on its way would still act.

**Cause.** It shared its words with the reruns that send nothing, or get their first decision.

**Fix.** It says that the action got no answer, and where to see whether it took effect, as any call that times out does. Sending nothing was rejected, since the rerun of a halt that never reached funds must halt.

**Test.** `StandbyAwayTest.aPairCanBeOpenedAgainAfterAVenueHaltWhileTheStandbyIsAway`.
