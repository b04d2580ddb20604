# A limit by value miscounted the fills of a shard that was late

**Found by** two model testers that had not written the code, on real processes, with one shard paused for a second or two.

**How it showed.** Two fills 20 ms apart passed a limit, and it never tripped. In the other case three fills that lay windows apart tripped it.

**Cause.** Funds counted fills as a shard does, as if they came in the order of time. It forgot a fill once any newer one had moved the window on, and added a late one to the newest.

**Fix.** Funds puts each fill in its place, and slides the window back over it (`FillLimits.countInAnyOrder`). It keeps fills until the slowest shard has passed their window, and logs that time with each, in a new record. The earlier record replays as before.
To count only once every shard had passed would have been simpler, but a dead shard would then switch off every maker's limit across the others.

**Limits.** Memory and work must be bounded. So fills are kept for a shard for a minute, and one that over 1,024 of the account's fills have overtaken counts as if it were later. Each shard still holds its own fills to the limit exactly.

**Test.** `FillLimitsTest`, against a plain sum, and `QuoteTest.aLateShardsFillCountsInItsOwnWindow`.
