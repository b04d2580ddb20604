# A FIX reset lost fills if it spelled its accounts otherwise

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A session with `9002=1,2` was filled while away, and reset with `9002=2,1`. It got `cursor_expired` and no fill.

**Cause.** The lists of slices were compared, and not the accounts.

**Fix.** `SameAccounts` compares the sets, one period of each stretch at a time.

**Test.** `FixResumeTest.theSameAccountsMayBeSpelledOtherwise`.

**Cost.** None known.
