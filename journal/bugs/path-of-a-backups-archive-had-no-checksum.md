# The path of a backup's archive had no checksum

**Found by** a model tester, who tried the [checksums of a backup's settings](backups-settings-had-no-checksum.md).

**How it showed.** With one bit of `archive-folder` flipped, `audit` and the check passed. The restore found no archive to replay, and lacked a confirmed deposit.

**Cause.** The checksums left that file out.

**Fix.** They cover it, so the restore takes the backup before. A file that is missing altogether still passes.

**Test.** `BackupSettingsTest`.
