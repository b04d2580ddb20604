# The console did not say that nothing was settled

**Found** by a model tester that had not written the code, who killed both twins of the transfer lane.

**How it showed.** The top line named the two processes, and said that trading went on. No trade was settled, and no alert said so.

**Cause.** Settlement merges every lane, but the console and the alerts looked only at settlement's own twins.

**Fix.** The console's state has the lane, and the alert `KestrelNoTransferLane` is new.

**Cost.** None known.

**Tests.** `ConsoleTest.theVerdictSaysThatNothingIsSettledWithoutTheTransferLane`, and `alerts-test.yml`.
