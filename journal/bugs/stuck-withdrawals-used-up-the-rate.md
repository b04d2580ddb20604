# The retries of stuck withdrawals used up their key's rate

Found by a model tester that had not written the code, by reading. Another had noted that transfers were rate-limited although the manual calls them free.

**How it showed.** A withdrawal that waits for a dead shard fails at once, and the client sends it again 50 times a second. Each try counted as a call, so the
key's deposits and reads were refused as `rate_limited`.

**Fix.** Transfers are outside the rate, as the manual says. A key is still held to its share of the waiting chunks, and of the leader's turns.

**Test.** `TransferTest.theRetriesOfAWithdrawalThatIsStuckLeaveItsKeysRateAlone`.

**Cost.** A key's rate no longer bounds its transfers.
