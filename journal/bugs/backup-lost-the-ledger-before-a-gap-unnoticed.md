# A backup lost the ledger before a gap unnoticed

**Found by** a model tester, on real processes.

**How it showed.** A backup whose ledger has a gap lost its folder `ledger/`. Its check and a restore said only what they say of the whole backup.

**Cause.** The check read the files that were there. No chain leads over a gap, and nothing listed what came before it.

**Fix.** The manifest lists those files with their ends, so one that is missing or cut short is damage. Earlier releases pass over that list.

**Test.** `WholeCopiesTest.aLedgerWithGapsIsBackedUpAndRestoredWithAllThatIsLeft`.

**Cost.** A few bytes for each such file.
