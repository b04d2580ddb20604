# A frozen account's stop failed the audit for good

**Found by** a model tester, before stops were released.

**How it showed.** An account was frozen while its partition was away. Its stop was then triggered and traded, and `audit` reported a frozen taker from then on. One partition can show it too, since a freeze's cancels take a few turns.

**Cause.** The audit took every taker to have been accepted just before its trade. A stop was accepted earlier, as a resting order was.

**Fix.** The ledger marks the trades of a stop, and the audit treats them as it does an uncross's.

**Not taken.** Telling every shard of each freeze. Resting orders trade until their cancel comes as well, so stops alone would have had a second way to end.

**Test.** `PlantedFaultTest`.
