# A slow market subscriber lost a reversal and news, and its feed stayed open

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** It fell 8,192 updates behind, got a new depth, and never heard of a reversal or of new fees.

**Cause.** The whole queue was dropped, although a depth stands in only for updates.

**Fix.** A feed that has lost either closes as `not_ready`, as the manual says.

**Test.** `FeedTest.aSlowSubscriberThatLosesNewsIsTold`.
