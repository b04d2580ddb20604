# A new stream started in the past of a shard that its gateway was cut from

**Found** by a model tester that had not written the code, by reading. A unit test then showed it.

**How it showed.** Once the cut healed, the stream brought fills from before it was opened. Its notices had started at the present, so it could have a fill and never its reversal.

**Cause.** A gateway gave a new subscription its own place in each log, however old.

**Fix.** For a shard that it does not reach, it takes funds' place if that is later.

**Cost.** A round trip to funds for each crowd of new subscriptions, while a shard is out of reach.

**Test.** `OldViewTest.aNewStreamDoesNotStartAtTheOldPlaceOfAShardThatItsGatewayIsCutFrom`.
