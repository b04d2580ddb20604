# A rerun after a restore paid a row that had failed

**Found by** a model tester, on real processes.

**How it showed.** A row failed, and was paid under a new id, as the command advises. After a restore and `venue rebook`, the rerun of the first file paid it again, and exited with 0.

**Cause.** The payout log had only what was paid. A restore cancels orders and forgets freezes, which are the reasons for which rows fail, so a failed row would nearly always succeed the second time. A resent HTTP withdrawal and a failed deposit had the same fault.

| Option | Verdict |
|---|---|
| Infer that a row before a paid one had failed | It knows nothing of a single withdrawal, or of a file's last rows |
| Fail every unpaid row of a rebooked batch | The same gap, and a file that was cut off could not be finished. Kept for records of 0.7.0, whose rows fail as `too_old` |
| **Record failures too, and answer only once the witness has them** | Chosen. "Failed" invites a new reference, so it is a promise as much as "paid" is |

**Fix.** A record ends with the rows that failed, and a restored venue remembers them (`EarlierAnswers`). It decides no deposit until it has read the witness, since the runbook repeats deposits before the claim.
The failures are a trailer, and no new kind of record: an old venue that still runs 0.7.0 would have choked on that, dropped the claim that it read in the same errand, and traded on.

Two more cases came from asking what two sibling restores can know. If another history failed a row that waits here to be recorded as paid, this log is contradicted. If another paid a row whose failure nobody here was told of, the answer is "paid".

**Cost.** A failed row waits for one write to the witness. While that is away, a deposit that fails gets `witness_away`, and a restored venue takes no deposit. It waits for `upgrade finalize`.

**Still true.** Failures from before that, in a batch that paid nothing, and all failures once the witness is lost, cannot be told from new requests.

**Test.** `PayoutTest.aRerunAfterARestoreFailsTheRowsThatFailedAndGoesOnWithTheRest` and the four after it; `RivalsTest`, with the planted bug `restore-forgets-failed-rows`; `reruns.pml`.

A restore that 0.7.0 itself made, of a venue with several partitions, needed [a fix of its own](rerun-pays-in-a-partition-that-never-heard-of-the-batch.md).
