# A FIX cancel ends an earlier release's order that shares its hash

**Found** by a model that read [the fix for such orders of this release](fix-cancel-ends-another-sessions-order-with-the-same-hash.md), and staged by another. Partly open.

**How it showed.** Release 0.4.0 placed `ORD-9024f72a73d94`. After the upgrade, another session's cancel of `ORD-e426138201430`, which no order had, ended it.

**Cause.** Funds tells two such texts apart by a second hash, which earlier releases did not give an order.

**Fix.** For an order without one, funds takes its label for its first name if that hashes to its id, and compares that. Only the leader's decision changes.

**What is left.** A replace changes the label, and neither funds, the ledger nor a session's tape then has the first text. No fix is possible that does not also refuse the true name:
`verify/known-issues/cases/earlier-releases-replaced-order-is-cancelled-by-its-hash.py`. It takes a cancel of a text that no open order has, and two texts agree once in 2^52.

**Cost.** Funds reads the label for a text-named cancel or replace of such an order, and takes a SHA-256 of it if that is not the name given. Not benchmarked.

**Test.** `FixNamesTest.norAnOrderWithoutASecondHashWhileItHasItsFirstLabel`, and that case with `control`.
