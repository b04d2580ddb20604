# `down` left the archive short after it had failed

Found by CI, in `RecoveryRunbookTest.aFailedArchiveHoldsTheFundsLogUntilABackupCoversItsGap`. A model that read the code had listed it as a lead.

**How it showed.** The archive came back, the venue traded and was stopped, and a restore found nothing after the backup.

**Cause.** A stopping member archived nothing if its last try had failed, and at most three segments otherwise.

**Fix.** It tries again, and goes on while it makes progress, for up to 15 s.

**Test.** `RestoreRunbookTest.downArchivesAllThatAnArchiveMissedWhileItFailed`.

**Cost.** A member whose archive is far behind, or times out, takes longer to stop.
