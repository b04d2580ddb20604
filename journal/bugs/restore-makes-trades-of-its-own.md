# A restore made trades that the old venue never made

Found by `RestoreTest.itGoesOnAcrossEachPartitionThatWasAddedSinceTheBackup`, once, on a loaded host. The order log was not yet released.

**How it showed.** With partition 1's archive deleted, the restored venue had seven more trades than expected, with the new history's number.

**Cause.** A restore cuts all logs at one stamp. A batch can have an earlier stamp than that, and its entry in the order log a later one. The restored venue ordered such batches again,
without the lost ones that had come between, and so matched them differently. Usually that covers a few milliseconds. Here the host's clock had leapt 20 s during the split.
Partition 0 was not following the leap yet, while the new members started on the new time.

A run with the new members' clocks set 20 s ahead showed it at once. Trade 29 of XRP-USD was between accounts 28 and 25 in the old venue, and between 200 and 84 in the restored one.

**Wrong guess.** That the seven were the old venue's own trades, ordered before anything of partition 1, and that only the test was wrong. Such trades would have kept history 0.

**Fix.** The order log's state has the stamp at which its history began, and its leader marks each earlier batch as late. Its orders, replaces and quotes end as `stale`, and its cancels and transfers apply.
Cutting each partition at its last ordered batch was rejected, since that drops confirmed withdrawals which the archive holds.

**Tests.** `RestoreTest.aKeptOrderWhosePlaceInTheOrderLogIsLostDoesNotTrade` cuts the archives by stamp, and fails without the fix.
The test that found it also assumed that partition 1's first batch is ordered before partition 0's next orders, which nothing ensures. It now requires every trade from before the split, and each further one
to be the old venue's own row, with no gap in its pair and a taker of partition 0.

**Not covered.** Logs from before the order log are still merged by stamp, and their kept orders are matched in the new history. By reading, a kept command that ends an auction still uncrosses its book.
That was then staged, by cutting the order log's archive just before a `pair state open`. The restored venue kept the command and made no trade. Why it made none is not known, so the suspicion stands.
Commit `5dfe4401` has that test, and a guard that keeps such a batch from beginning an uncross. The guard was left out, since no test fails without it.
