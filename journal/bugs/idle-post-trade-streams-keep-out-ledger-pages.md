# Idle post-trade streams kept out pages of the ledger

**Found** by a model tester that read the fix for pollers at the ledger's end.

**How it showed.** With two keys holding 100 idle streams each, a third key's calls to `/v1/ledger` got 503 in 28 of 300 tries, on a crowded host.

**Cause.** That fix gave a call's first search a place of the kind that every stream takes ten times a second. A stream that finds none tries again, but a call is refused.

**Fix.** Streams have places of their own.

**Cost.** A gateway may run eight more searches at once.

**Test.** `ApiMemoryTest.norDoPostTradeStreams`.
