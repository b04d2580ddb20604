# The old cluster paid again after a restore had opened elsewhere

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** One account's whole balance was withdrawn from the restored venue, and then from the old cluster, whose supervisor had started it again.

**Cause.** Nothing told the old cluster of the restore.

**Fix.** The first `venue open` posts a notice in the old archive (`Predecessors`), and funds members stop at it (`Fence`). [The options](../fencing-an-old-history.md), and what is left for a lease.

**Tests.** `FenceTest` in the simulator, and `OldClusterTest`.
