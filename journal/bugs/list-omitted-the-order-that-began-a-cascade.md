# A list of open orders disagreed with its cursor

**Found by** a model tester and the simulator, before stops and relisting were released.

**How it showed.** A bid traded, rested and triggered 2,000 stops. A list that was read meanwhile lacked it, and its `resting` lay before the list's cursor. During a relisting, a pair's list lacked orders that ended only after the cursor.

**Cause.** Funds counts a request as unanswered until its cascade ends, and a list leaves out what is unanswered. A read that had come earlier did not wait for that. A pair's list took only the orders of its latest id.

**Fix.** A read waits out a cascade of its account, as it does a request that was cut short. The leader indexes an account's orders by the pair's first id, so lists and mass cancels see every listing.

**Tests.** `StopTest` and `RelistTest`, in funds.
