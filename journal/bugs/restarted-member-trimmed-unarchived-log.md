# A restarted funds member trimmed log that was not archived

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A rolling restart while the archive was away left a gap in it for good.

**Cause.** A member learns where the backups end when it learns who its consumers are. Trimming asked what the archive needed first, and so its first answer was "nothing".

**Fix.** `Retention` asks in the other order, and nothing is trimmed while the consumers are not known.

**Test.** `RetentionTest.whatAnOwnerLearnsWithItsConsumersHoldsFromTheFirstTrim`.

**Cost.** A member that has just started trims nothing until it knows its consumers.
