# A takeover leaked some of its key's room for tapes

**Found by** a model that read the code. Another staged it in a unit test.

**How it showed.** A new writer cut off an unsealed tail, and then could not write as much again.

**Cause.** The leader's sum for the key still had the tail.

**Fix.** The tape is counted anew as it is opened.

**Test.** `SessionStoreTest.aTailThatATakeoverCutsOffTakesNoRoom`.
