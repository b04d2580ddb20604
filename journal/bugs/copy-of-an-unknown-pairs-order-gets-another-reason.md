# A copy of an order for an unknown pair gets another reason

**Found by** a model, as a lead, and staged on real processes by another. It is fixed in funds, and open in the doors.

**How it showed.** Nine kinds of request were rejected over HTTP as `unknown_pair`, and sent again after `pair add` and after `partition add`. None had any effect, and the six
with good terms got `unknown_pair` each time. The three that were also wrong in another way got `off_tick`, `bad_tif` and `bad_time`, while `status` still said `unknown_pair`. The Java library got `bad_price`.

**Cause.** Terms are checked before the receipt is looked up, since their verdict holds for good. But a request for an unknown pair has been answered without that check.

**Fix.** Before funds rejects a request's terms or options, it looks for such a receipt. That mends the binary protocol, and bad options on every API. It changes only the leader's decisions.

**Still open.** FIX, HTTP and WebSocket check terms themselves, and funds never sees such a copy. Both of its answers are true and final.

| Way out | Why not |
|---|---|
| Send every order with bad terms to funds, or ask for its fate | Each would wait for a commit, and get 503 or 504 while funds is away, where it now gets its reason at once. All three doors would have to keep their own reason meanwhile |
| Do so only for copies that are marked `resent` | Their senders missed the first answer. The one who sees two reasons sends no mark |
| Do so only for pairs that were listed lately | The listing has no dates, and a receipt's hour counts only time in which a leader runs |

**Cost.** One lookup for each request marked `once` whose terms funds finds bad.

**Tests.** `OnceTest.thatRejectionAlsoStandsForAnOrderWhoseTermsOrOptionsAreBad`, and the case `copy-of-an-unknown-pairs-order-gets-another-reason`, which is expected to fail.
