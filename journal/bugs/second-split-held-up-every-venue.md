# A second split before the first had settled held up later changes of the venue

**Found by** a model tester that had not written the code, as a lead from reading, and staged in the simulator.

**How it showed.** With settlement stopped, a partition was split twice. If it was partition 0, no twin was moved or replaced until settlement was back. If it was another,
the split reached the stage that cannot be called off, and that partition took no later venue meanwhile. `partition add` waits for settlement first, so this took the
client library's `operate`.

**Cause.** A partition cannot divide until what was in flight at its last split has come back. Its leader knew that, but reported itself ready for the fork all the same.

**Fix.** It reports ready only once it can divide. The split stays at copying until then, where it holds up nothing and can be called off.

**Cost.** None known.

**Test.** `GrowthTest.aSecondForkWaitsUntilTheFirstHasSettledAndHoldsUpNothing`.
