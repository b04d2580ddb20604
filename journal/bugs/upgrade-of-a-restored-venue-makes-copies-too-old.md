# The upgrade of a restored venue made fresh copies `too_old`

Found by a model tester that had not written the code, on a venue that 0.4.0 had restored and opened.

**How it showed.** An order that was first sent during the upgrade's stop was resent 13 s later with `first_sent`, and got `too_old`.

**Cause.** Copies are judged by [when a history was first served](resent-copy-placed-as-new.md). Earlier releases did not log that, so the first new leader took its own start.

**Fix.** A restore leaves the venue halted, so one that is open has been served. The upgrade dates that a minute before the old log's end. Copies from that minute are refused as `overloaded`, as across any upgrade, and later ones are judged as usual.

**Cost.** None known. Nothing shows how long ago the history began, so for an hour after such an upgrade a copy without a date or a receipt is still `too_old`. A restored venue that is upgraded while halted counts from the upgrade.

**Test.** `ResentTest.theUpgradeOfARestoredVenueThatIsOpenMakesNoFreshCopyTooOld`.
