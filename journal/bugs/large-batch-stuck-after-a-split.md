# After `partition add`, a large file of good deposits could stay half applied

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** An interrupted file of 400,000 rows was `too_old` when it was run again after other deposits. One of 17 million rows stopped as `overflow`, with one
half's accounts paid. A new batch id would have paid those twice.

**Cause.** Both halves of a split get every row, so that rows keep their numbers. Each recorded the other's rows as failures, and so reached the limits on failures: 1,024 groups
of 64 rows for a batch that is retired, and 2^18 for any.

**Fix.** A partition passes over another's row (`Change.ROW_PASSED`), and notes only the first such row after each split. That tells it, for a repeat, which rows it turned down,
so its replies are as before. The limit of 2^18 counts only failures under the new rules, so a batch that 0.4.0 stopped goes on. One that 0.4.0 filled with such failures stays
in memory, outside `held_batches`, and is not retired without its results. If 0.4.0 has already retired it, the command says that funds no longer knows how far it came.

**Not taken.** Leaving the other half's rows out would renumber the rest, and a rerun of a batch from before the split could pay twice.

**Cost.** A step of the rules. The batches that stay take at most the memory that they had at the upgrade.

**Tests.** `BatchAfterSplitTest`. Its first and last cases fail without the fix.
