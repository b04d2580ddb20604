# A restore from a bucket posted no notice to the old cluster

**Found by** a model tester, with a cluster of 0.6.0.

**How it showed.** After `restore --from archive.toml` and `venue witness --force`, both venues paid out one balance. The command warned of a temporary path.

**Cause.** The restore noted the path of the bucket's file, which for a fetched backup lay in a scratch folder. A file that the operator moved failed in the same way.

**Fix.** The restored folder keeps a copy of each such file, beside the list.

**Test.** `WitnessPlaceTest.theNoticeToAnOldClusterNeedsNoFileOutsideTheRestoredFolder`.
