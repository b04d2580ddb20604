# A folder that a twin had left behind alarmed a new standby

**Found by** a model, by reading, and then staged on real processes.

**How it showed.** `standby init` ran on a host whose archive had only the older part of a log. The standby of a sound venue then raised `archive_damaged` and failed `audit`, and would have until that expired.

**Cause.** A standby answers for the live site's whole record of each log of which it is given any. With no such folder on the host, it would have begun its record anew.

**Fix.** It is still given those files, and `standby init` still names what they lack. But it does not answer for a log that ends there before its own begins. A restore is unchanged, since it can be given every host's archive.

**Test.** `EarlierRecordTest.aStandbyAnswersForALogWithAHoleButNotForOneThatWasLeftBehind`.

**Cost.** A standby that is made there does not learn of an older loss in that log. The live site still names it.
