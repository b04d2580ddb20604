# An order that was slow on its way rested after its cancel had ended as `too_late`

**Found** by a model tester, on 0.5.0, who paused one gateway with an HTTP order in it and cancelled through the other.

**How it showed.** The cancel ended `too_late`, which reads as "the order is not open". Then the order arrived, and rested.

**Cause.** A cancel that misses its target leaves a mark under the target's id, but only orders with `resent` were held against marks. A first copy can be
just as late.

**Fix.** An order marked `once` that finds such a mark is rejected as `overtaken`, and that is remembered like any rejection. A replace that missed counts
too, since its `too_late` says the same. Two other marks had the same key, and would now have rejected wrongly. That of a copy which a mass cancel holds back is
kept under the negated id, since its sender may still place the order. A cancel that finds its order open leaves none.

The first fix ignored the pair, so a cancel that named the wrong one had the order rejected. The simulator found that in two of several hundred fresh
seeds (829718504176 was one), through the checker's new rule. A mark now counts only on its pair (`aCancelOvertakesOnlyAnOrderOfItsOwnPair`).

We first meant to answer `stale`, which needs no new code. But the FIX server and the checker both read that as "after its deadline".

**Cost.** A program that cancels ids before it uses them gets `overtaken` for an hour. A first copy costs one more lookup.

**Tests.** `ResentTest.aSlowOrderNeverRestsAfterItsCancelOrReplaceWasTooLate` and `norDoesOneWhoseCopyHadBeenHeldBack` failed before.
`aCancelThatFoundItsOrderLeavesTheIdFree` guards the other side.
