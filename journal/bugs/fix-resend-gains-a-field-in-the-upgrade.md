# A FIX report of 0.5.0 was resent with one more field

**Found** before any release, by the promise check: it upgraded a venue from 0.5.0 under traffic, and compared each resend with its first sending.

**How it showed.** 11 of 6,901 resent reports had gained `SecondaryOrderID` (198). Its value was wrong too, since an order from before the upgrade has a negative public id.

**Cause.** A session's store holds a report's values, and the gateway makes the text at each sending. The new field came from `pair_seq`, which old records have as well.

**Fix.** A record now says whether its report has that field. Any later field that is worked out from stored values needs such a flag.

**Test.** `ReleasedFoldersTest` has each release's stored report resent.
