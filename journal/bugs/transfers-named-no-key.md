# No report said which key deposited or withdrew

**Found by** a model tester.

**How it showed.** An operator with a key of her own deposited 5,000,000 EUR and withdrew it. `operations`, `ledger`, `statement` and the post-trade feed named nobody.

**Cause.** The key's id was only in the body of the funds log's batch, which no report reads and which the archive drops after a time. The transfer's own record, which the ledger keeps for good, lacked it.

**Fix.** From the rules of 0.7.0 the record has the id, stored once for a run of transfers that share it. It is the key that sent the row, so a batch that another key finishes names both.
`ledger`, `statement`, `/v1/ledger`, `inspect` and the lists of losses show it. Joining the ledger with the funds log instead would have worked only as long as that log is kept.

**Test.** `ActiveVersionTest.aTransferNamesTheKeyThatSentItOnlyUnderTheNewRules`, and `CustodyTest`.
