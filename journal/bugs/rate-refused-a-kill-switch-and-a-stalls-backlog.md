# A key's rate refused its mass cancel, and what had queued up during a stall

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A mass cancel was `rate_limited` after a burst of single cancels | Both drew on one allowance, and only a single cancel had a way past it | One that gives any order its first removal gets in. Those that find none are counted apart, so the search cannot be had without limit |
| After a stall of 1.8 s, a client at 80% of its rate was `rate_limited` | Its backlog came at once, and only a second can be saved up | The leader notices a gap in the venue's time, since its last turn or the log's last batch, and lets each key send what that was worth (`Stalls`) |

A larger allowance for everybody would have let an idle key burst further. A gateway's stall still counts against the rate: to funds it looks like a key that was idle.

**Test.** `AllowanceTest.aMassCancelThatTakesAnOrderGetsInBeyondTheRate`, `whatQueuedUpWhileTheLeaderStalledIsWithinTheRate` and `soIsWhatQueuedUpWhileThereWasNoLeader`.
