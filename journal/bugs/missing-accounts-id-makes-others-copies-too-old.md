# An order for a missing account made another firm's copies `too_old`

Found by a model tester that had not written the code, on real processes.

**How it showed.** One order with a large id was rejected as `unknown_account`. Once its receipt had gone, every undated copy of another key's account was `too_old`, for good.

**Cause.** [The forgotten ids of accounts that do not exist](resent-copy-placed-as-new.md) shared words by a hash, and existing accounts read those words too.

**Fix.** An account takes over what was forgotten for it as it is opened, and reads only its own word from then on. The first 65,536 missing accounts have a row each, so ordinary mistakes touch no other account at all.

**Cost.** Up to 2 MB of state. Once those rows are used up, an account that is opened later can still inherit another's id. Its copies then need `first_sent`.

**Test.** `ResentTest.theIdsOfAnAccountThatDoesNotExistCountAgainstNoOther`.
