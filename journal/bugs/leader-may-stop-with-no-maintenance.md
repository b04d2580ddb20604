# A leader was told that it could stop before it was in maintenance

Found by `StopLeaseTest`, once, on a loaded host.

**How it showed.** A leader stopped on the word of `ready-to-stop`, and no member had noted its maintenance. When a second member was lost, the first could not rejoin, and trading stayed down. Nothing was lost.

**Cause, from the notes and the code.** A process that is not live may stop at once. A leader hands over for its lease, and that hand-over took two elections, in which it was probably not live.

**Fix.** A funds member that answers must be put in maintenance, unless it has not been live for 3 s. A first fix remembered only that it had been seen live, and had the test ask again.
A model reviewer refused both: a member that then died made the command time out, and the test no longer caught the bug.

**Test.** `StopLeaseTest`, unchanged, which meets that moment only by chance.
