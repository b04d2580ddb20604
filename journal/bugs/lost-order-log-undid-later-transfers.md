# A lost order log undid the transfers that were confirmed after it

**Found by** a model, which killed the order log's three members for good just after a trade, made a deposit, and restored from the archive.

**How it showed.** The deposit was confirmed 3 s after the order log died. The restored ledger lacked it, and `restore` said so.

**Cause.** A partition confirmed a transfer at its own commit. But its later entries rest on results of batches that the order log's archive did not yet have,
so a restore must cut every partition where that archive ends. The archive's lag of a second so became a loss without bound. A forced recovery of the order log cut in the same place.

**Fix.** Every answer that waits for a standby now also waits for the order log: transfers, freezes, revocations, listings and the rest. So does a withdrawal's record at the witness.
While the order log is known to have no leader, transfers are refused, so that they have no effect.

| Option | |
|---|---|
| **Confirm once the order log has it** | Chosen. It costs a transfer one more commit. Losing three disks then costs the archive's lag, as in any other group |
| Keep the partitions' later entries in a restore | A withdrawal may spend the proceeds of a trade whose batch is lost, and orders that are matched anew may trade differently |

**Test.** `AbsentOrderLogTest`, and the planted bug `transfer-confirmed-before-it-is-ordered`.
