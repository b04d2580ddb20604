# A copy was misplaced around a mass cancel, both ways

**Found by** model testers that had not written the code, who attacked [the first fix](resent-request-overtakes-its-successor.md) and [its patch for FIX](fix-copy-is-placed-after-its-cancel.md).

| How it showed | Cause |
|---|---|
| An HTTP order whose clock was 2 s ahead rested after a FIX mass cancel that followed it | Dates of two clocks were compared as if they were one's |
| So did a FIX order, when the mass cancel's engine was slow to resend | The door's date is a lower bound, and was used as an upper one |
| So did an undated order whose ids came from another counter than the mass cancel's | A higher id counted as later |
| A later copy was `too_old` within seconds, which the manual rules out for 55 s | A guess got a final answer |
| A resent mass cancel took the orders that had been placed since its refusal | Funds kept nothing of that refusal |

## What can be known

Funds sees arrivals, and not first sendings. It knows three things for certain: a request was first sent before funds met it; a FIX session
numbers its messages in order; and one clock's dates are in order. All else is a client's statement that holds only within a bound, or by habit.

**No rule places every later order and no earlier one.** Take an undated copy of order 5000 that arrives after mass cancel 100, and whose first never came.
One firm has a single counter, and sent the order second. Another has two, and sent it first. The venue receives the same bytes at the same times from both.
The same holds for a copy dated within 5 s after an undated mass cancel, from a right clock and from one that is ahead.

**No rule spares every later order and takes every earlier one.** Take mass cancel 1, dated a second before order 2 was accepted, and never seen before.
One firm lost its first copy, and then placed the order. Another has two counters and a clock that is 2 s behind, and sent it after the order's answer. The bytes are again the same.

So each doubt needs an answer that is true in both histories.

- For an order or replace that is a refusal: it had no effect, and the firm, which knows the order, may send it again unmarked. The id still rules out a second order.
  It becomes `too_old` after a minute, so a program that resends until a final answer ends.
- For a mass cancel it is to take everything. The manual promises that it takes all that funds accepted before it, and is accepted if there is any. To spare
  an order would break that silently, and to refuse would leave the earlier orders in the book. It is no worse than a first copy that was slow.

## Fix

`Precedence` gives each request a source, a stamp and a bound by the venue's clock. Stamps are compared only within a source: `MsgSeqNum` for a FIX session, dates for a key.
Across sources, the copy's lower bound must be after the other's acceptance. The FIX door no longer dates first sendings, or breaks ties.
Ids are only ever a second sign, and none once funds has seen that they come from two counters. A mass cancel that the leader has refused leaves what its key placed afterwards.
The first form of that also spared an earlier order that had been refused with it and resent. Now only an unmarked order counts, whose id is above all that were refused.

A model tester then found that a key's second mass cancel overwrote what its first had shown: that ids come from two counters, or that it came by another stream. A row now keeps both.

Release 0.4.0 noted no mass cancel or replace, so a copy could pass one across the upgrade, as a model found by reading. The first new leader notes one for every account, at the old log's last stamp.

**Not taken.** A new final reason, at once: it is false for a later copy, and clients of 0.4.0 cannot decode it.
This fix still trusted a key's own dates and ids together, which [a later one](copy-passes-its-own-keys-mass-cancel.md) ended.

**Cost.** A later copy that nothing shows to be later is refused: an undated HTTP one for a minute after a mass cancel, and a dated one for 5 s after another source's. So is any copy that may be from before the upgrade.
The log record of a replace or mass cancel marked `once` grows by about 10 bytes, and its row by 40. Two more flags of a request pass from doors to funds.

**Tests.** `ResentTest`, `OnceTest`, and `FixCopiesTest.norAfterAnotherSessionsMassCancelThatWasSlowToBeResent`. Tests that had required `too_old` at once require 0.4.0's refusal again.

**Ended in 0.6.0.** The proof above assumed that a copy must be able to act. [A retry now never does](../one-identity.md), and these mechanisms and their tests are gone.
