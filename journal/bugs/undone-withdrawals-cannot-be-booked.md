# Withdrawals that a restore undid could not be booked before the venue opened

Found by a model tester that had not written the code, following the runbook.

**How it showed.** Its step 5 says to make them again before `venue open`. They were refused in the halt, and rejected for a frozen account, so they could be booked
only once the customer could take the same money out.

**Cause.** The halt knew no exception.

**Fix.** From a restore to the first `venue open`, a key with `operate` access can withdraw. Custody's keys cannot, and in any later halt no key can. Funds keeps that
fact in its state (`Reopening`), since the venue's encoding is read by released clients. A freeze still rejects every withdrawal, so the audit's check stands.

**Tests.** `OperatorTest.onlyAnOperatorWithdrawsInAHaltAndOnlyInThatOfARestore`. `EndedHistoryTest` now makes its refused withdrawal with a custody key.

**Cost.** A step of the rules. A custody job that uses an `operate` key is not held back by a restore's halt, if that key is kept. A partition that has no leader from before the opening
until after the next halt takes the two halts for one.
