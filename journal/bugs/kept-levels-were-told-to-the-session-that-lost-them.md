# A FIX session was told of levels that another session's quote had kept

**Found by** a model that read [an earlier fix](fix-session-got-anothers-level-fills.md), and staged it on real processes. The second cause was found by reading.

**How it showed.** A session quoted, and left the account out or had a gap. Another repeated the ladder meanwhile. Both then got its fills, for as long as the levels stood.

**Causes.** A kept level bears its first quote's id, so no level showed the later quote. And a gap made a session the owner of every pair that it had ever quoted, even one that it had seen taken over.

**Fix.** Before it counts its ladders again, the session asks funds for each pair's last quote number, and then syncs. A number above its own last id ends its ownership.
The sync comes between, so that every fill of its own ladder has been told first. The Logon's reply waits for that, within the second that it already gave to catching up.
A gap now brings back only pairs where the session had a ladder standing or on its way, and those that `a553feb1` recorded, which do not say.

**Fixed later.** A fill from before that check, such as one while the session was logged out, still went to both sessions.
The check also learns nothing if the session's last id is not on its tape, as for a pair last quoted under `a553feb1`.

| Way | Why not |
|---|---|
| Give the pair up before the sync | Fills from before the other's quote would reach neither the session nor the other. A fill is better told twice than never |
| Have funds keep the time of the last quote | A maker repeats its ladder, so the last quote is seldom the one that took the pair over |

From the rules of 0.7.0 a level's fill names the last quote that asked for the level (`LastQuotes`), in the shard's log, the ledger and the reports. Quotes' numbers rise, so a session that sees one above its own last has lost the pair.
The number serves where the session's name would, and the shard has it already. It costs a few bytes in a kept level's trade, and one lookup of the ladder.

**Tests.** `FixLaddersTest.norIsAFillThatSuchALevelHadWhileTheSessionWasLoggedOut`, `FixGapTest.andSoAreItsFillsInTheGap`, `FixLaddersTest.norIsOneThatALaterQuoteHasKeptAsItWas`, and `FixGapTest.aLadderThatAnotherSessionRepeatedInTheGapIsTheirsOnceItIsClosed` and `aGapDoesNotBringBackALadderThatTheSessionHasSeenReplaced`.

**Cost.** A new call, `ReadLastQuote`, once for each of the session's ladders after such an absence. It is not counted towards the key's rate.
