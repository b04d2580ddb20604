# A refused or late FIX Logon displaced the connection that had the session

**Found** by a model that read the code of earlier fixes.

**How it showed.** A Logon that was refused as `overloaded` or `shard_recovering` cut off the connection that had the session. And a gateway that was paused in the middle of a Logon woke, and took the session from the connection that the firm had since made elsewhere.

**Cause.** Memory was checked, and a new drop copy's orders were listed, after the tape had been taken over. Taking the tape, and attaching in funds, each succeeded for whoever came last.

**Fix.** Both checks come before the takeover; a client of its own does the listing. The takeover names the generation at which the Logon was judged, and fails if another has taken the tape since. The attach has a rank, which is the venue's time of
the takeover, and never displaces a higher one. If a higher one is there, the gateway has funds confirm that the tape is still its own before it tries higher, which it must after a release that ranked by the gateway's clock.

Ordering Logons by their `SendingTime` was considered and dropped: a standby engine with a slow clock would be locked out.

**Cost.** A field in the call that opens a tape. A drop copy's first Logon takes a third connection for a moment. Of two Logons that overlap, the later may be the one that is closed.

**Tests.** `FixTakeoverTest`; `SessionStoreTest.aWriterThatWasHeldUpDoesNotDisplaceItsSuccessor`.
