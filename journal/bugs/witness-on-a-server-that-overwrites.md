# A server that overwrites was taken as the witness

**Found by** a model tester, on real processes.

**How it showed.** A mock that ignored `If-None-Match` let a detach and a promotion both succeed, and both sites paid.

**Cause.** Only an archive's bucket was probed.

**Fix.** `standby init` makes the same probe.

**Test.** `StandbyFolderTest.aServerThatOverwritesCannotBeItsWitness`.
