# An idle venue's tickers kept trades that were over a day old

**Found by** a model tester, on real processes.

**How it showed.** With no request on the whole venue, `as_of` fell up to ten minutes behind, and a ticker kept the trades of those minutes of the day before.

**Cause.** The day is counted back from the ledger's time, which moves only with the logs.

**Fix.** A question that finds that time over a second old has funds commit an empty batch, and waits up to 0.2 s for it.
To count the day back from the process's own clock would have hidden a settlement that lags, which `as_of` is there to show.

**Cost.** One empty batch a second for each settlement twin that is asked, while the venue is idle. While settlement lags by over a second, a question may wait as long.

**Test.** `IdleTickersTest`.
