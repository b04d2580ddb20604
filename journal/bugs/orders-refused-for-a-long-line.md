# One waiting order turned an overload into refusals

**Found by** a model tester that had not written the code, on real processes with no fault.

**How it showed.** Under overload, once an account had one order that was short of money, its line in funds grew until its orders were refused. An account that pipelined "cancel, then spend" had
orders refused as `results_pending`.

**Cause.** A round admitted about 1,690 requests, and worked off at most 1,024 of those that waited. And a request's 2 seconds ran from when it joined its line.

**Fix.** Each request that joins a line adds to the next turn's budget, so a line shrinks at any rate of arrival, and a turn stays in proportion to its round. The 2 seconds start again whenever a wait in the line ends in time.
They do not start again after a timeout, since a line on a stuck shard would then take 2 seconds for each request.

**Tests.** `LongLineTest`.

**Cost.** A round is longer while lines are worked off, and a request can wait for more than 2 seconds in all.
