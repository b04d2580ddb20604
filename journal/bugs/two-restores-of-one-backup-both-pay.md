# Two venues that were restored from one backup both paid

**Found by** reading, and staged in unit tests.

**How it showed.** Each posted its notice in the first cluster's archive and opened. Neither got a notice from the other.

**Cause.** A restore knew only its ancestors.

**Fix.** A venue signs `heirs/` in each old archive, with its own archive's path, and then reads who else has (`HeirRoll`). It ends each earlier heir, with that one's heirs and standby (`LeaderPlacement`). If one is out of reach, or was restored later, opening needs the operator's word. `--without-notice` signs too, where an archive answers within 10 s.

Signing at `restore` was dropped, since each trial that was thrown away would then cost an override. That left [a venue that opened while the old archive was away](venue-opened-on-a-word-was-never-ended.md).

**Test.** `PredecessorsTest.ofTwoVenuesFromOneBackupTheLaterEndsTheEarlier` and the four after it, and `LineageTest`.
