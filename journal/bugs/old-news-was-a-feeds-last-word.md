# Old news was a market feed's last word

**Found** by a tester, a model, with a shard and then the transfer lane paused.

**How it showed.** A pair was opened and halted again meanwhile. When the shard was back, its subscriber was told `open`, and nothing more.

**Cause.** News waits in the gateway for its shard. Without the lane, feeds are told the venue's state once, 2 s after a change, and that had been done before the old news went out.

**Fix.** States are compared again in the turn that tells news, unless a comparison is already due.

**Test:** `MarketDataTest.newsThatWaitedForAShardIsNotTheLastWordOnceItIsOutOfDate`, which fails without the fix.

**Cost:** the old news is still told, with the true state directly behind it.
