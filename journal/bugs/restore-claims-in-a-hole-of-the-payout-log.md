# A restore claimed in a hole of the payout log

**Found by** a model tester, on real processes.

**How it showed.** The witness lost one file that was not its last. A restore from before it booked one of four payouts and opened with no warning, and the old venue went on paying. With two files lost, an account was paid twice.

**Cause.** The first free number was taken for the log's end. The design had assumed that a wrong "absent" can only lead to a write that fails, which is true of a stale cache and false of a lost file. Nothing read old records again.

**Fix.** An errand lists its folder afresh, and looks beyond a free number before it reports the end or writes. A running venue checks the older records, and puts lost or damaged ones back. [The design](../mending-the-payout-log.md) has the options.

**Cost.** One more request to a bucket for each record that is written, and three each second for the checks. Up to 17 MiB of state in each funds partition. Mending waits for `upgrade finalize`; the refusal does not.

**Still true.** A witness that loses its *last* record looks like an older copy. The running venue refuses withdrawals, and a restore cannot tell.

**Test.** `PayoutFilesTest.nothingIsWrittenIntoAHoleAndTheReaderIsToldWhatIsMissing` and the upkeep tests beside it; `RivalsTest`, with the planted bugs `claim-in-a-hole` and `lost-record-is-not-put-back`; the model's `FILLS_HOLES`.
