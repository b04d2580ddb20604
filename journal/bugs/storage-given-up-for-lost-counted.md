# Storage that was given up for lost passed for the archive

**Found by** a model tester, on real processes, in [the fix for moves by hand](storage-that-the-archive-left-counted.md).

**How it showed.** The archive's server failed, and the venue was given empty storage. The server was repaired and restored from. Both venues paid.

**Cause.** A member learnt of its earlier marks only from a copy of them.

**Fix.** It keeps them in its data folder too, and goes on trying to take each back, in any mount of that server's folder. A notice that it finds there ends it.

**What no fix can close.** Storage that comes back where no member reaches it is exactly what a lost venue leaves. Keeping the venue down would only ask again for the word that the operator has given, that it is lost for good.

**Cost.** While that storage hangs, a member's start takes 5 s longer.

**Test.** `PredecessorsTest.aMemberTakesBackItsMarkInStorageThatItGaveUpOnceThatComesBack`.

**Since 0.7.0** [the payout log](../payout-log.md) has replaced all of this, and its known issue and case are gone.
