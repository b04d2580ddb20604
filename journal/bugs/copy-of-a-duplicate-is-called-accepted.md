# A request that was rejected as `duplicate_id` got 200 when it was sent again

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** An HTTP order or cancel took the id of an open order that was not marked `once`, and got 409. Its copy got 200, and never ran.

**Cause.** Funds answered the copy `repeated`, and the library then asked for the fate of that id. A fate rightly shows the open order and not the duplicate, so the door took the copy for accepted.

**Fix.** A copy of a request that was rejected as `duplicate_id` gets `duplicate_id` again, from funds, and nobody asks for a fate.

**Cost.** Such a copy's answer has no `repeated` and no `status`.

**Test.** `OnceTest.aRejectionForAnOpenOrdersIdStandsOnceThatOrderHasEnded`, which had required `repeated`.
