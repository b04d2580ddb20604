# The full check failed in a fresh clone

**How it showed.** All 5,800 tests passed, and `./kestrel test --all` then said that format or lint had failed, after `tar: .: file changed as we read it`.

**Cause.** Lint runs in a copy of the tree. The copy was made while the builds for the tests of upgrades started, and they create `.kestrel` in the folder that tar was reading.
Every earlier run had been in a checkout that already had that folder.

**Fix.** The copy is complete before any build starts.

**Test.** With Maven replaced by a program that does nothing, twelve fresh checkouts failed twelve times before the fix, and never after it. The full check before a landing now runs in a fresh clone.

**Cost.** Under a second.
