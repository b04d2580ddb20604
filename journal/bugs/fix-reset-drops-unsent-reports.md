# A FIX reset dropped fills that had never been sent

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A client sent an order that traded, and closed its socket. Its next Logon reset the numbers, and the fill never came.

**Cause.** Only the connection knew how far it had sent. A reset on an open connection brought the rest over, and one on a new connection dropped them.

**Fix.** The tape says how far messages were sent and confirmed, and from where an ended connection sent none (`Delivery`). Both resets are one method. A gateway that dies or is displaced leaves up to
100 ms in doubt, and those messages come with `PossResend`. A Logout waits until its own block can say that all before it was sent, so a clean end leaves no doubt.

**Cost.** Up to ten more small blocks a second for a session that gets reports, and one at its end.

**Tests.** `FixResumeTest.aResetBringsWhatTheLastConnectionCouldNotSend`, `aResetBringsAsPossResendWhatADeadGatewayMayNotHaveSent`, `aResetBringsTheRejectionsThatAClientWhichDidNotReadWasNeverSent` and, against duplicates, `aHoleThatWasResentIsNotBroughtAgainByAReset`.
