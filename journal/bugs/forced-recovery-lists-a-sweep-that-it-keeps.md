# A forced recovery listed the rest of a sweep, which it keeps

**Found by** reading, and staged on real processes.

**How it showed.** The surviving log ended with an order that swept 11,800 others. `force-recover` named 7,706 trades as undone, and the restored venue lacked 2.

**Cause.** Every entry of a shard with a later stamp counted as lost, and a long step's later pieces have later stamps.

**Fix.** It replays each shard that put work off up to the cut (`ShardAtCut`), and leaves out what that then finishes (`BegunWork`), as `standby losses` does. The restore's time is not known yet, so orders that expire before it can still change those pieces.

**Cost.** The command loads one shard's state at a time.

**Test.** `LossesTest.theRestOfASweepThatBeganBeforeTheCutIsNotLost`. The replay was checked only by hand, with one partition, since a log that ends in a sweep takes a race.
