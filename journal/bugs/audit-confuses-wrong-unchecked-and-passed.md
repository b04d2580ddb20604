# The audit confused "wrong", "not checked" and "passed"

Found by a model tester that had not written the code, and the last three rows by reading while fixing the others.

| How it showed | Cause | Fix |
|---|---|---|
| A bucket that answered 503 was a violation | The archiver swallowed the error and reported a gap. The audit also went by what the copies had said minutes before | An archive that throws is unreachable. Entries that cannot be read are a violation only if every copy, asked then, finds damage |
| After a good move to a bucket, `audit` and `down` said that a restore would stop short | Between full listings a process asks a bucket only for names after the last that it knows. `kestrel archive` had uploaded earlier ones | Nothing counts as missing until a full listing lacks it. A stopping member looks at a known gap once more |
| It passed trades that it could not judge, with a count | [A choice of 0.5.0](audit-is-silent-about-late-trades.md), so that one halt during a sweep would not fail a venue for ever | They fail it as not checked. The operator ends that with `--reviewed-before`, for a stated time, so later ones fail it again |
| It passed, with no count, whatever another partition than the first accepted during a halt or a freeze | Those partitions hear later, so the check was skipped | A partition has 2 s from its first such record to hear, and later ones are in doubt. One order of all batches would make them checkable |
| A copy that was restarting was a violation | Its excuse came in the field for damage | The audit starts again |
| A violation was lost if the cluster then stopped answering | The exception replaced the report | The report has both |

The first fix put all of those in doubt, so a plain halt under traffic failed every later audit of a sound venue with two partitions. A model tester found that. The 2 s are a rule, and no proof: the ledger does not
say which version each partition had. A partition that takes orders for longer while it is cut off from the first still needs a review.

All failures exited with 1. Now a violation does, and a check that could not be made exits with 3. `--json` says the same.

**Tests.** In `BucketArchiveTest`, `anAuditTellsAnOutageOfTheBucketFromAViolation` and `entriesThatAreUploadedBelowThoseListedAreReadAtOnce`. In `PlantedFaultTest`,
`entriesThatCannotBeReadAreNoViolationUnlessTheirCopiesFindDamage`, `anotherPartitionHasAMomentToHearOfAHaltAndItsLaterTradesAreInDoubt` and the test of late trades.
