# A witness in a folder was not probed

**Found by** reading.

**How it showed.** Only in a unit test: storage that lets a second writer replace a file was taken as a witness. A detach and a promotion could then both succeed.

**Cause.** `standby init` probed only buckets.

**Fix.** The leader writes the witness's mark twice, and refuses it if the second write succeeds. The command could not do that, since its host need not mount the folder. A race between two hosts cannot be probed.

**Test.** `WitnessFilesTest`.

A member that is healed onto a spare's host can lack `witness.toml`, as the manual asked for it only on funds hosts. By reading, it then takes its lease from the standby alone, `standby status` names the file, and a copy takes effect at once. Refusing to heal would be worse, so only the manual's step has changed.
