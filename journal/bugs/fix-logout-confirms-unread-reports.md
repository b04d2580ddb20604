# A FIX Logout and an early close lost reports

**Found** by a model tester that had not written the code, with a client that was behind with a sweep, logged out, and ended.

**How it showed.** At its next Logon, 45,438 of 60,000 fills were gap filled.

**Cause.** A close soon after the Logout's reply counted as a confirmation of all that had been sent, so that a tidy session could be dropped for room. The tape was then trimmed by it too.

**Fix.** Only an answered TestRequest lets messages go. The close only marks the session as out of use, and not if it was a reset, which shows unread bytes. A session that is then dropped for room is told so.

**Test.** `FixResumeTest.aLogoutAndAHangUpConfirmNothing`.

**Cost.** A session that logs out without answering a TestRequest keeps its messages on the tape.
