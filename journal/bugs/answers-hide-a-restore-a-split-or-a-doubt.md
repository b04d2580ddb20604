# Answers hid a restore, a split or a doubt

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A page of fills or closed orders from before a restore was continued with 200. During `partition add`, HTTP and FIX refused cancels and retries as `overloaded`.
A withdrawal that waited while another thread closed its `BlockingClient` threw "has stopped", though it had been paid.

**Cause.** The page did not name its history. The doors took every request that their client did not take for a full window. `close` stopped the thread without failing the client's calls.

**Fix.** A page ends with its history, and another's gets `history_ended`. One of an earlier release is still taken. The refusal is `shard_recovering`. `close` closes the client first, so each call says whether it is in doubt.

**Test.** `BadInputTest.aPageOfAnotherHistoryIsNotContinued`, `ProxyTest.aRequestThatMeetsTheAttachToANewPartitionIsNotCalledOverloaded` and `WithdrawnTrustTest.aCallThatWaitsWhenItsClientIsClosedFailsAsTheClientsOwn`.
