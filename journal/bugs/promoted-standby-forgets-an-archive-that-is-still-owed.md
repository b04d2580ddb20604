# A promoted standby forgets an archive that is still owed

**Found by** a model tester, on real processes. It is open.

**How it shows.** A venue opens with `--without-notice` while the old archive is away, and then moves to its standby. The archive comes back, and is restored from. That venue opens with no override, and both pay.

**Cause.** A standby gets no notes of the old archives, so once it is live, nobody signs there.

**Why it is not fixed.** Where the standby's hosts cannot reach that archive, [no fix is possible](venue-opened-on-a-word-was-never-ended.md). Where they can, one is, but it was found too late for this release, and none was built.

| Considered | Why not |
|---|---|
| Copy the notes to the standby | A signature and a notice name a history, and a standby's file names none |
| Store the live site's history with them, and sign in its name once promoted | That should close it. It is a new format, and needs a rule for the history that a forced promotion begins |
| Refuse `standby init` while an archive is owed | A lost archive is owed for ever, and the way round, deleting its note, leaves the same gap |

The runbook says to delete `watched/` in such an archive, so that a restore from it needs the operator's word.

**Test.** `verify/known-issues/cases/slow/promoted-standby-forgets-an-archive-that-is-still-owed.py`, which is expected to fail.

**Since 0.7.0** [the payout log](../payout-log.md) has replaced all of this, and its known issue and case are gone.
