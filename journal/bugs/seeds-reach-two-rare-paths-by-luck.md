# The simulator's fixed seeds reached two rare paths only by luck

**Found by** a full test run of [unreleased work](../unreleased-work.md), in which `SeedsTest` missed a rare path.

**Cause.** The fault was the test's. Its 250 seeds reached `hole_regenerated` once and `split_called_off` twice. Any change of the product's timing gives the seeds other stories, which then miss one of the two about one time in three.

**Fix.** The same 250 seeds must pass, and reach every other path. For each of the two, 24 more runs stage its conditions, and must all pass and reach it. 18 of 24 such runs called a split off, and 30 of 48 regenerated a hole.

**Test.** `SeedsTest`.
