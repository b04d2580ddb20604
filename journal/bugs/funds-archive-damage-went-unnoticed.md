# Damage in the archived funds log was never noticed

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** After one flipped bit `audit` passed, and `restore` kept 1,299 of 4,000 trades without its warning.

**Cause.** Entries were read back once, when they were written. The warning looked only for later files, and not for later bytes in the last one.

**Fix.** `ShippedScrubber` reads what follows the last backup, at each start, in the background and for an audit. It mends from the member's log, or from another's log or archive, which also fills
the archive of a new host. It writes in place, since a patch file would hide what another member adds to the old one.

**Not covered.** What lies between the two last backups is not checked; a restore of the older one warns if it stops there.

**Cost.** An audit reads that part of the archive too. A new message, `READ_SHIPPED`.

**Tests.** `WholeCopiesTest.damageInTheArchivedFundsLogIsToldAndRepaired` and `ArchiveTailTest.repairsDamageInPlaceAndAMissingFile`.
