# While the log is rationed, refused HTTP orders hold their key's HTTP cancels and timers

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Both twins of a shard were down until a disk of 16 MiB was full. One program kept sending refused orders on 300 HTTP connections and 40 WebSockets. Another program with that key got 504
for the cancel of an open order, and a dead one's timer of 3 s had not fired 20 s later. With a key of its own the cancel was accepted.

**Cause.** All of a key's HTTP requests on one gateway thread share a session, and so count as one connection in `LogQuota`. Cancels queue behind its debt, and timers that were set through it are held.

**Fix.** HTTP cancels and timers have a session of their own. A cancel can then overtake an unanswered order in the gateway, as it always could on another thread or gateway, and such an order never rests.

**Test.** The known issue's case, run by hand: 504 before, and 200 after. It takes a minute of flooding, so no test in the build covers this.

**Cost.** A key that uses both holds two sessions for each HTTP thread.
