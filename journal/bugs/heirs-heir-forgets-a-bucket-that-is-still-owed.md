# A heir's heir forgets a bucket that is still owed

**Found by** a model tester, on real processes. It is open.

**How it shows.** A venue opens with `--without-notice` while the old bucket is away, and is later restored from a backup in its own archive. The bucket comes back, and is restored too. The last two venues both pay.

**Cause.** A backup in the archive holds no keys, so the bucket's note is left out, and the second venue never signs there.

**Why it is not fixed.** Only a signature in the bucket can tell a restore from it that another venue runs, and that takes the key.

| Considered | Why not |
|---|---|
| Keep the key in the archive | More can read an archive than may know a key, and the manual promises that it holds none |
| Keep the address, and decline the second venue's opening | The override would let it open just the same, and the last restore would still see nothing |
| Keep the address, and warn | That would help, but closes nothing, and was too late a change to the backups for this release |

The runbook says how to hand the note on, and a backup that is taken with `--to` has it.

**Test.** `verify/known-issues/cases/slow/heirs-heir-forgets-a-bucket-that-is-still-owed.py`, which is expected to fail.

**Since 0.7.0** [the payout log](../payout-log.md) has replaced all of this, and its known issue and case are gone.
