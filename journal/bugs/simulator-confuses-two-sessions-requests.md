# The simulator took a new session's request for its lost session's

**Found by** `AbsenceTest`, in seeds 11 and 61, once fixes elsewhere had given them other stories.

**How it showed.** The checker said that an order ended before it was accepted. The trader's own trace had the acceptance first.

**Cause.** The fault was the simulator's. It hides an acceptance from the checker if it has already passed one on for that account, id and number. A trader that starts afresh counts its numbers anew, and had used an old id again under the same number.

**Fix.** A lost session's acceptances hide only reports that are not the new session's own. The checker now hears more, and nothing less.

**Test.** The same seeds, unchanged.
