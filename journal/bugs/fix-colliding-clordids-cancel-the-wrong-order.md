# A ClOrdID that shared its hash with another cancelled that order

**Found** by a model tester that had not written the code, while it tested the clients on running processes.

**How it showed.** `ORD-e426138201430` was `duplicate_id` beside `ORD-9024f72a73d94`, and its cancel ended the other.

**Cause.** An id keeps 52 bits of the hash, and a cancel's text was not compared with the order's.

**Fix.** It is compared, with the order's label or with a check of its first one. The second order is still turned down: under another id, its copy could be placed twice once the first order had gone.

**Test.** `FixNamesTest.aClOrdIdThatSharesItsHashWithAnothersDoesNotNameThatOrder`.

**Cost.** None beyond the refusal of the second order, which was there before.
