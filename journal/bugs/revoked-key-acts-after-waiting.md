# A revoked key's waiting withdrawals and orders were carried out

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A withdrawal or an order that waited in funds, for results or for settlement, took effect up to 9 s after `key revoke` had returned.
The audit passed, though it says that no revoked key acted.

**Cause.** Funds checked a key when its message arrived, and never again. The audit looked only at the ledger, which names the key of an operator's action, and of nothing else.

**Fix.** All that can wait checks its key again in the turn in which it acts: requests (`RequestQueues.isUndecided`), chunks of transfers, and the sweep of
`key cancel-orders`. Reads and reversals already did. A transfer's call fails, and not its row, so another key can still use the reference.
The audit follows its replay of the funds log (`RevocationCheck`), and names each request, mass cancel and transfer that was accepted from a revoked key.

**Cost.** None in the formats. The audit can see only as far back as the funds log is kept.

**Tests.** `RevocationTest`. All but its last case fail without the fix, and the last plants such a log for the audit.
