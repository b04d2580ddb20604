# The feeds' cursors did not survive a planned switch of sites

**Found by** a model tester, on real processes, before the release.

**It showed** as 400, "the cursor is damaged, or is not from this venue", at the new site, for `/v1/ledger` and the other feeds.

**Cause.** Cursors were signed with the cluster's first secret, and a standby has a secret of its own, so that no process is taken for its namesake at the other site.

**Fix.** The file of secrets has one for signing, which a standby inherits.

**Test.** `StandbySwitchTest` uses a cursor of the first site after two switches.
