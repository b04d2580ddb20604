# Replacing a twin among 500 machines cost an election

**Found by** the run on 500 machines. All five elections that no fault had caused came while the leader was choosing a new process for a degraded twin. It was silent for 31 to 74 ms when a follower stood.

**Cause.** It asked of every process whether it had the memory, and each answer goes through all processes. It also looked up the surviving twin, and counted both loads, for each comparison.

**Fix.** It sorts the candidates, and asks only until one has the memory. The choice is the same.

| One choice among 470 processes, ms of the thread's time | The first | The next three |
|---|---|---|
| Before | 69 | 25 to 45 |
| After | 28 | 5 to 7 |

That is one JVM each on a crowded host. The fix has not run on machines, and the first choice, in cold code, may still outlast a leader's 30 ms.

**Test.** `ReplacementTest` and `UnknownTwinTest` hold the choice. None holds its cost, which only a clock shows.
