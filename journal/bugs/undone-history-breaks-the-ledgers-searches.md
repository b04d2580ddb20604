# A venue that 0.4.0 restored searched its ledger by the undone history's index

Found by a model tester that had not written the code, on real processes.

**How it showed.** Release 0.4.0 restored a venue onto its old archive storage, and it was upgraded. `trades`, `statement`, `operations`, `history` and `reverse` then failed with `the log cannot be read`, although both twins' logs were whole. Once a search ended both twins.
No false row was seen, but nothing kept an undone trade or an old index's sums out of an answer.

**Cause.** An index file is taken if the ledger has its last entry. The log had no entry at that position, so the reader went to the archive, as it does for damage. There it found the undone history's entry.
Searches then followed that index to positions at which the log has no entry.

**Fix.** An entry of the archive is not taken where the process's own log, read from its segment's start, contradicts it (`LogFiles`). The index is then made again.
The log has all that follows the restore, since it is trimmed only by what reads back from the archive.

**Left.** The old files still keep such a venue from archiving, as they did [under 0.4.0](restored-venue-cannot-use-the-old-archive-storage.md), and a new twin has no log to judge them by until it has copied one.
A process cannot remove them: a rehearsed restore looks the same, and there they are the only copy of a running venue's ledger. Moving the venue to a `history-N` folder would need every host's cluster file changed, and the older ledger copied, in the midst of an upgrade.
The manual has [the steps](../../CHANGELOG.md#a-venue-that-040-restored), and the case is `earlier-restore-cannot-archive-on-its-old-storage.py`.

**Tests.** `LedgerSearchTest.anArchiveOfAnotherHistoryGivesNothingWhereTheLogHasEntries`. `damageInTheLogIsReadFromTheArchive` keeps what the fallback is for.

**Cost.** A search that meets damage in the log first reads that segment up to the damage.
