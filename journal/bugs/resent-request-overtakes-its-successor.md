# A resent or retried request took effect after the one that superseded it

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** An order was refused, its answer was lost with the gateway, and the copy rested after the mass cancel that had followed it. In the same way a refused replace undid a later one.
`send` retried each refused replace on a backoff of its own, so orders ended at prices that the file had given up.

**Cause.** Funds held a copy back only if a cancel or replace had named its id. `send` did so only for orders.

**Fix.** Funds keeps the latest mass cancel of each scope and the latest replace of each open order (`Successors`). A copy without a receipt is `too_old` unless it is shown to be later than those.
Funds may never have seen the first copy, so the proof is the client's: a later `first_sent`, by more than the allowed skew unless both are dated, or a higher id from a counter.
`send` drops a refused replace once anything later for its order has gone, and a refused mass cancel once an order that it would take has.

**Not taken.** Remembering every refusal is exact only for those that reached funds, and costs memory and log just when both are short. Calling every copy after a mass cancel `too_old` would shut out a client that marks all its requests.

**Cost.** A log record of about 15 bytes for each replace and mass cancel marked `once`, and 64 bytes of the receipts' room for each scope and replaced order.
A copy whose id is a hash is `too_old` if its first never came, and was sent within 5 s after an undated mass cancel or replace.

**A second try.** Another model tester found two later requests called `too_old`: the second of two refused replaces, once the first had been resent, and an order that was refused just after a mass cancel.
The leader now keeps its latest refusals in memory (`Refusals`). They count only against first copies, and show that a copy came after all that covers it.

A third found an order placed after its copy had got `too_old`: a paused gateway had held the unmarked first copy. An overtaken copy's rejection now leaves a receipt, as other rejections do.

**Tests.** `OnceTest`, `ResentTest`, `InFlightTest`.
