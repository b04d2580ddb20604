# A standby that fell behind at the highest rate never caught up

**Found by** the first run at 2 million a second with a standby, on separate machines.

**How it showed.** The standby kept up for 40 s, and then lost 0.7 s in every second. No thread was busy. Its order log's members received up to three times the bytes that they used.

**Cause.** A stream leaves a copy whose tip stays behind another's for 40 ms. A tip travels behind the entries, so that of the copy which was sending megabytes of backlog always looked late.
Each move threw away what was on its way, and began a new read from disk.

**Fix.** A learner gives a copy 3 s for as long as that has entries to send it. A silent copy is left as quickly as before.

**Test.** `UpstreamTest.aLearnerKeepsItsReplicaWhileTheBacklogDelaysThatOnesTip`.
