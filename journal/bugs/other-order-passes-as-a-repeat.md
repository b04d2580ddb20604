# After a relisting, another order under a used id passed as a repeat

**Found by** a model tester. The case that was written for it showed the same through FIX.

**How it showed.** An order bought 1 at 10, and the pair was relisted with a tick of 0.5. A buy of 7 at 99.99 under the same id then got the first order's status, and no rejection. It never acted.

**Cause.** A request that is off the grid reached funds without amounts, and funds compared only its kind, side and target. It compared quotes and protects by their kind alone, even on the grid. FIX compared nothing but the id.

**Fix.** The API sends the request's [fingerprint on each earlier grid](../relisting.md#resends), and funds converts ladders and protects as it does orders. Two neighbours were found by reading, and fixed with it:

- A gateway that had yet to hear of a relisting called a resend `off_tick`, although its first copy had been accepted on the new grid. Funds now refuses it as `not_ready`.
- A stop that was rejected as `unknown_pair`, and resent once the pair was listed, got `duplicate_id` and not its first answer.

**What cannot be told apart.** A receipt holds no amount that could not be read. So two quotes under one id that both fail as `off_tick` on the first one's grid, and differ only in those prices, count as copies. The answer says that the quote failed, which is true of both.

**Tests.** Three cases in `RelistTest` and two in `OnceTest`, which all failed without the fix.
