# A FIX session got the fills of another session's levels

**Found by** a model tester, on real processes. The uncounted ladders were found by reading.

**How it showed.** A session quoted, and then left the account out. Another session took the pair over. When the first named the account again, both got the fills, and the first's mass cancel reached the account.
So did that of a session whose ladder had filled while it was being counted.

**Cause.** Ownership changed only with a quote's report, which the session had missed. And a listing gave only a number of levels, which was of no use if one ended meanwhile.

**Fix.** The tape keeps the id of the session's last quote on each pair. A level with a higher id, in an event or a listing, is another's. A count is now the listed levels less those that ended since the listing began,
and any Logon with an uncounted ladder makes one.

A later quote that keeps every level as it was leaves no trace. That was [a bug of its own](kept-levels-were-told-to-the-session-that-lost-them.md).

**Tests.** `FixLaddersTest.aLadderThatWasReplacedMeanwhileIsNoLongerTheSessions` and `aLadderIsCountedAlthoughItsLevelsEndWhileTheyAreListed`.

**Cost.** The id, in each record of a quoted pair.
