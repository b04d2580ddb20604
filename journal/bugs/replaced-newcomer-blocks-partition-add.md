# A member that was replaced between two tries blocked `partition add`

Found by a model tester that had not written the code.

**How it showed.** A split was called off, and its lost member was given another address. Every later try said `there is already a process named funds-5`.

**Cause.** `process replace` enrolled the member, and a split took no name that was enrolled.

**Fix.** A split takes a member that is enrolled at that address and is in no partition. If the address differs, the command first enrols it anew.

**Test.** `GrowthTest.aMemberThatWasReplacedBeforeItsSplitBeganDoesNotBlockIt`.
