# The ledger showed a withdrawal that the standby lacked

**Found by** reading, and then on real processes.

**How it showed.** With the standby down, a withdrawal's call timed out. `ledger`, `statement` and the post-trade feed had it, although a forced promotion would lose it.

**Cause.** Only the call's answer waited for the standby.

**Fix.** A reader that comes to a transfer or a reversal asks funds how far the standby has the log, and waits (`StandbyWait`). It fails after 5 s without progress.

Holding transfers back from settlement would have stopped all trades behind them. Ending the read before the transfer would have hidden later trades in silence.

**Cost.** While an attached standby is away, such reads fail until it is back or detached. `trades` and `audit` do not wait. A balance still changes at once.

**Test.** `StandbyAwayTest.theLedgerShowsAWithdrawalOnlyOnceNoPromotionCanLoseIt`.
