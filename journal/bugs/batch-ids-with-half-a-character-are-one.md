# Batch ids that differed in half a character were one

**Found by** a model tester that had not written the code, with the Java client.

**Cause.** UTF-8 cannot hold half of a surrogate pair, so the id was sent with a question mark in its place.

**Fix.** Such an id is refused. A batch that was begun under one can be finished with the question mark.

**Test.** `TransferBatchTest`.

**Cost.** None known.
