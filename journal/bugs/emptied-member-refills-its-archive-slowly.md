# An emptied member refilled its archive slowly

**Found by** the simulator: seed 399651306665 of `sim --auctions --fix`, at `0733a783`. A funds member was not whole 20 s after it got empty disks.

**Cause.** It was taken for stuck, and failed reads were blamed. Both guesses were wrong: it was copying another member's archive steadily, at 100 KB a second.
`ArchiveRepairer` asks for one block at a time, and was given a sixteenth of the log's cache, which with this seed is 256 bytes. The log grew by 90 KB a second meanwhile,
so the three members, emptied in turn, took 7, 13 and 25 s.

**Fix.** Those blocks are 256 KiB whatever the cache, as they already were by default.

**Test.** `FundsArchivingTest.anotherMemberIsGivenAWholeFileAtOnceHoweverSmallTheCache`, which fails without the fix.

**Cost.** With its tiny segments, the simulator now seldom makes a patch of several blocks.
