# Pollers of the ledger kept other keys from its settled pages

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With a shard down, eight keys polled `/v1/ledger` at its end. A ninth got 503 for the first page, which had been settled long before.

**Cause.** Every page took one of the eight places of searches that wait for settlement, though only the last page waits.

**Fix.** A page is first read in a place for settled searches. Only one at the ledger's end then takes a waiting place.

**Cost.** These reads share their places with the post-trade streams.

**Test.** `ApiMemoryTest.pollsThatWaitAtTheLedgersEndKeepNobodyFromASettledPage`.
