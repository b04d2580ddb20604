# A member on a host without notes made no mark

**Found by** a model tester, on real processes, in [an earlier fix](earlier-releases-drill-passed-for-the-real-venue.md).

**How it showed.** Two funds members of a real restored venue were replaced on hosts that had been packed for matching. They made no marks, so a later restore could open only with `--without-notice`.

**Cause.** A member took its venue for an earlier release's drill if its own host had no `credentials/predecessors/`.

**Fix.** A drill has no marks. So such a member makes its own once its archive has another of the same cluster.

**Cost.** Where it has an archive to itself, it still cannot tell itself from a drill's member, and the notes must be copied to its host.

**Test.** `PredecessorsTest.aMemberWhoseHostHasNoNotesMarksTheArchiveOnceAnotherMemberHas`.
