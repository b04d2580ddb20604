# One key stopped another key's cancel on disconnect

**Found by** a model tester that had not written the code, on real processes, with two keys for one account and no fault.

**How it showed.** The second key stopped a timer whose name it had worked out from the two keys' ids. The first key's timer never fired, and its order stayed.

**Cause.** A timer belongs to a key, an account and a name, but a table's key has two words. So the key's tag and the name were folded into one, and the tag in the row was never compared.

**Fix.** The search compares the tag too, and two rows may have the same key words (`RecordTable.findWith`). No stored byte changes. A secret in the fold would have needed a migration, and would only have made a collision unlikely.

The same fold named a FIX session in `ResendCutoffs`. A key that knew another's session id could note a high sequence for it, so that its resent messages were rejected as `not_received`. This was found by reading, and shown only in a unit test.
Those rows now have the key's tag, by a new record in the log. Rows of the earlier record count until they expire, two minutes later.

**Test.** `DisconnectTimersTest.noNameReachesAnotherKeysTimer` and `ResentTest.noSessionOfAnotherKeyCountsAsThisOne`.
