# A FIX Logout that showed a gap was confirmed

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A cancel was garbled, and the Logout came next. The venue confirmed the Logout, and the order stayed open.

**Cause.** A Logout was acted on ahead of its turn.

**Fix.** It waits for the gap. An engine resends a Logout as a gap fill, so its number is remembered, and it counts once that has been passed in either way.

**Test.** `FixConnectionTest.aLogoutIsConfirmedOnlyOnceTheGapBeforeItIsFilled`.
