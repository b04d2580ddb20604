# A planned restart has an order refused, if it closely followed a mass cancel

Found by a model tester that had not written the code, on real processes.

**How it showed.** An order was sent just after a mass cancel's answer, to a gateway that was being restarted. Its copy, to another gateway, was refused as `overloaded`. The runbook says that a restart refuses nothing.

**Cause.** The copy's date was within 5 s of the mass cancel, so it [may have been the earlier](copy-passes-its-own-keys-mass-cancel.md).

**No fix is possible** that keeps the promise about mass cancels. A second firm, whose clock is 2 s ahead, sends its order a second before the mass cancel, to the gateway that is already down.
Neither first copy reaches any process. The venue then receives the same copy at the same time from both, must not place the second firm's, and so cannot place the first's.
Draining the gateway does not help, since these requests never reach it. Delaying the copy changes nothing that funds knows.

The refusal is true, and the firm can send the order again without `first_sent`. A request whose connection was refused was never sent, and needs no mark at all.
Sessions of the Java client and FIX number their requests, and a WebSocket can date both, so their own mass cancels do not hold back what followed them.

**Cost.** None, as nothing has changed.

**Test.** `ResentTest.anotherKeysDatesAndIdsShowNothingWithinTheSkew` requires the refusal.

**Ended in 0.6.0.** The proof above assumed that a copy must be able to act. [A retry now never does](../one-identity.md), and these mechanisms and their tests are gone.
