# A firm's freezes deposed funds leaders

**Found by** a model tester that had not written the code, on real processes on a crowded host.

**How it showed.** A `risk` key kept 1,000 freezes of its own account under way for 15 s. There were up to nine elections, and other keys' orders waited up to 4 s.

**Cause.** Each freeze made a version of the venue, of about 11 KB, which is logged whole and taken by every process. It cost the key no more than a read, so 1,400 a second got through.

**Fix.** A firm's freeze or unfreeze that changes nothing makes no version. The others are paced for each key by the venue's size (`FirmPace`), whatever the key's rate.
Unfreezes are paced eight times as hard, and apart: they bound what a key can keep up, so a kill switch stays quick. Each key has its own room for unfreezes that wait, so one cannot push out another's.

**Cost.** By arithmetic, with 400 pairs a firm takes 10 s to freeze 1,024 accounts, and 80 s to unfreeze them. The venue's key is not paced.

**Test.** `OperatorTest.aFirmsFreezeThatChangesNothingMakesNoVersion` and `aFirmsVersionsArePacedAndItsUnfreezesHoldUpNoFreeze`.
