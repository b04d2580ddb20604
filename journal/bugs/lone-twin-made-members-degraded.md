# A twin that had lost the other made healthy members degraded

**Found by** a zone's cut on separate machines, at 2 million a second.

**How it showed.** Within a second, four surviving members said that their link to matching was slow. The order log's new leader handed over 0.7 s after its election.

**Cause.** A member's wait for a shard is that for the quicker twin, which hides one twin's delays. With one twin left, its own delays counted against whichever member saw more of them.

**Fix.** While exactly one twin of a shard answers, the wait for it counts against no member.

**Test.** `DegradationTest.aLeaderThatALoneTwinIsSlowToAnswerKeepsTheLead`.
