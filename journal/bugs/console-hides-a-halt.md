# The console hid a halt, alarmed at a new partition, and cut amounts

Found by a model that tried the release as an operator, in a browser.

**How it showed.** With a shard down, the top line said only that, though the whole venue was halted. During a healthy `partition add` it was red. At 1,280 pixels, long amounts lost their last digits.

**Cause.** The line named one worst thing. It took any funds group with no leader for an outage, also one with no accounts yet. Tables scrolled sideways, and browsers hide scroll bars.

**Fix.** The line lists every stoppage, and says beside them if settlement has stopped. A partition counts once it is in the listing. A long amount takes a second line.

**Test.** `ConsoleTroubleTest.aHaltShowsBesideAnOutageAndAPartitionThatIsBeingAddedStopsNothing` and `theLongestAmountsAreWholeOnASmallScreen`.
