# A cancel with a relisted pair's old id missed its order

**Found by** a new test through the Java library, before relisting was released.

**How it showed.** The cancel ended `too_late`, and the order stayed open under the new id. A gateway that had yet to hear of the relisting would have done the same to a cancel by name.

**Cause.** Funds gives a cancel its pair's latest id among its general checks. `FastPath` had been split from those at the same time, and took the cancel as it came.
The simulator missed it, since its traders look the name up before each request.

**Fix.** The straight path leaves every request for a pair that has ended to the general one.

**Test.** `RelistTest.aJavaProgramThatKeepsTheOldIdCanOnlyCancel`.
