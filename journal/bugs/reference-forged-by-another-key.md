# Another key could make a withdrawal answer 200 with nothing debited

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A transfer key for one account sent a row of its own, in the binary protocol, under the reference and the digest of a bank's withdrawal.
The bank's withdrawal then got 200, and no money left the account. A deposit could vanish in the same way.

**Cause.** Funds took a batch's digest on its sender's word, and called any rows under a known id and digest a repeat.

**Fix.** The leader chains a SHA-256 over the rows that it decides, for each block of 4,096, and logs it with them (`RowDigests`, `DecidedRows`). A repeat is compared
with that, and is `batch_mismatch` if it differs. The digests go to the ledger with a retired batch, as further entries in its list of failures, so no record changed its layout.

**Not taken.** One digest for the whole batch can be compared only at its last chunk, which nothing marks. One for each row is too large to keep. Tying an id to
its key would break the promise that any key may send a copy.

**Cost.** One SHA-256 block for each row, on the leader. A small batch takes two of `held_batches` where it took one. A client of the binary protocol whose chunks
are not whole blocks can repeat them only with the key that first sent them. Rows that an earlier release decided have no digest, and are still taken on trust.

**Why that stays.** Of such a batch, funds has only the digest that its sender claimed, its count of rows and its failures. That state is the same whether the rows were honest or forged.
A repeat's rows cannot be held to the claimed digest, which the protocol leaves to the sender, and would show only that the repeat is honest. The rows are in the ledger alone, which has no index by reference.
To call every such repeat `too_old` would take the answer from every honest reference, and leave unfinished batches unfinishable. A repeat moves nothing, and no forgery can be made since the
upgrade. One from before shows in `kestrel ledger`, as a reference with other rows than its owner sent.

**Tests.** `RepeatedBatchTest`. All four cases fail without the comparison.
