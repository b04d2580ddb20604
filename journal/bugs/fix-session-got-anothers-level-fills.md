# A FIX session got the fills of another session's levels

**Found by** a model tester, on real processes. The uncounted ladders were found by reading.

**How it showed.** A session quoted, and then left the account out. Another session took the pair over. When the first named the account again, both got the fills, and the first's mass cancel reached the account.
So did that of a session whose ladder had filled while it was being counted.

**Cause.** Ownership changed only with a quote's report, which the session had missed. And a listing gave only a number of levels, which was of no use if one ended meanwhile.

**Fix.** The tape keeps the id of the session's last quote on each pair. A level with a higher id, in an event or a listing, is another's. A count is now the listed levels less those that ended since the listing began,
and any Logon with an uncounted ladder makes one.

A later quote that keeps every level as it was leaves no trace. Those levels still bear the first session's id, and both sessions are told of them. That is open, and has a case among the known issues.
Funds knows the pair's last id, but no listing gives it, and a gap's fills cannot be placed before or after that quote. Asking for it apart from the listing was weighed and not built: a late answer would hide fills of the session's own ladder.

**Tests.** `FixLaddersTest.aLadderThatWasReplacedMeanwhileIsNoLongerTheSessions` and `aLadderIsCountedAlthoughItsLevelsEndWhileTheyAreListed`.

**Cost.** The id, in each record of a quoted pair.
