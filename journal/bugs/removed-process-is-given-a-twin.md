# A removed process was given a twin, and funds leaders then stopped

Found by a model tester that had not written the code.

**How it showed.** A removed spare was started again from its host's older cluster file, and a leader with that file put settlement on it. Hosts with the new file did not know the name:
`audit` could not finish, and the loss of the other twin ended one funds leader after another.

**Cause.** An operator's move logged its target's address. The leader's own moves did not, and its planning threw on a name that it did not know.

**Fix.** The leader enrols each process that it puts to use, so such a process rejoins for everyone. Planning no longer needs to know the other twin.
The log still does not say that a process of the first cluster file has gone. That would take a running process out of its own spec, which much code assumes that it is in.

The first form pinned the spare's address, so that a later change in `cluster.toml` stopped it; a model tester of the fix found that. Such an enrolment, and that of an operator's move, now counts only where a file lacks the name.

**Test.** `GrowthTest.aSpareThatIsPutToUseIsLoggedForLeadersWhoseFileLacksIt`. `UnknownTwinTest` plans beside an unknown twin, which only an earlier release's log can hold.

**Cost.** One more entry in the funds log for each process that is put to use.
