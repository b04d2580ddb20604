# A FIX cancel ended another session's order that shared its hash

**Found** by the model that fixed it, on running processes, with two colliding ids that a model tester had found.

**How it showed.** A cancel of `ORD-e426138201430`, which no order had, ended another session's `ORD-9024f72a73d94`.

**Cause.** A text id is hashed to 52 bits, and only the session that placed an order compared the text.

**Fix.** An order carries a second hash of its text, which funds keeps in a word of its receipt that is free while it is open. A cancel or replace that names it by its first text carries the same, and is `bad_id` if the two differ. The order's label would not do, since a replace changes it.

An order that an earlier release placed has no second hash, and is [checked by its label](fix-cancel-ends-an-earlier-releases-order-with-the-same-hash.md). The reject of such a replace has the status of the order that has the id.

**Cost.** For a text id, four bytes on the way to funds, and for an order a record of about nine in the funds log; not benchmarked.

**Test.** `FixNamesTest.norDoesItInAnotherSessionWhateverTheOrderIsCalledNow`.
