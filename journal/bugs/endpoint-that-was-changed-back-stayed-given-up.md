# A bucket's endpoint that was changed back stayed given up

**Found by** a model tester, from reading, and staged in a unit test by a model.

**How it showed.** `kestrel archive` went from one endpoint to another and back, and succeeded. From then on no mark held there, so every restore needed `--without-notice`.

**Cause.** Nothing can be deleted from a bucket, so leaving an endpoint voids all marks that name it, later ones too.

**Fix.** The command refuses an endpoint that was left, until the operator has deleted its `watched/`. Lifting the void instead would revive the old marks while members still look at the other endpoint, which may serve a copy.

**Cost.** Going back takes a key that can delete.

**Test.** `PredecessorsTest.anEndpointThatWasLeftIsTakenAgainOnlyWithoutItsOldMarks`.
