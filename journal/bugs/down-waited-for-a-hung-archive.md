# `down` waited for ever for an archive that hung

**Found by** a model, by reading, and staged with an `archive.toml` that blocks.

**How it showed.** If the archive's storage hung after the members had stopped, `down` never returned.

**Cause.** It reads what they had no time for, and did so on its own thread.

**Fix.** Another thread reads. After 2 minutes with no progress, `down` says so and fails, as for any archive that cannot be read.

**Test.** `ShortArchiveTest.anArchiveThatHangsCountsAsShort`.
