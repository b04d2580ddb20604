# A restored venue dialled the machines of the history that had ended

Found by a model tester that had not written the code, with runbooks alone.

**How it showed.** All three funds members were replaced, and a backup was restored onto other machines. Matching and settlement stayed `recovering` for good.

**Cause.** A restore clears the logged addresses only at the end of the log. A member that replayed from the backup's snapshot announced every earlier
venue on the way, with its old keys too. The others moved their links to the old machines, saved that, and never heard the new venue.

**Fix.** A process ignores any venue that is not of the history in its cluster file. For a venue that an earlier release restored, whose file names none, a member
also announces nothing until it has applied what its log held as committed when it was opened.

**Tests.** `EndedVenueTest`, and for the second rule `ReplicaTest` (the planted bug `replay-announces-old-venues`).

**Cost.** When all three members restart, the venue is announced after their replay, and not during it.
