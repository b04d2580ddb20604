# A follower's slow disk had orders refused under a small budget

**Found by** the simulator: `sim --seed 30783897677 --fix` at `5ff07acd`, with a budget of 384 KiB.

**How it showed.** One funds follower had a slow disk, and all orders were refused as `disk_full` while it did. On processes, `chaos slow-disk-funds-follower --shards 2 --pairs 4 --accounts 1000 --rate 15000 --outage 45 --seed 5`
with a budget of 8 MiB and small segments had 352,581 refusals.

**Cause.** The leader sent a follower up to 8 MiB more than it had synced, whatever the budget. The follower counts that, rightly, since it will write all of it before it can trim any.

**Fix.** That window is at most a sixteenth of the budget. The same run then had no refusal while the disk was slow.

**What remains.** Once its disk is well again, the follower takes its backlog faster than it trims. In two runs that carried it past three quarters of its 8 MiB, for 2,655 and 14,407 refusals, or up to a second's worth.

**Not taken.** Counting only what is written would refuse the same orders one write later, with the follower over its budget.

**Cost.** None from a budget of 128 MiB. Below it, less of the log is under way to a follower at once.

**Test.** `FullBudgetTest.aFollowerWhoseDiskFallsBehindHasNothingRefused`.
