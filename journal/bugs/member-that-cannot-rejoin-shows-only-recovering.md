# A member that could not rejoin showed only as `recovering`

**Found by** a model tester, after the loss of a zone during maintenance.

**Cause.** The member wrote what it waited for in its notes. `status` had room only for a dead end, at which `up` gives up, and a member that is merely late is none.

**Fix.** A service's status also has what it waits for: a silent member, a leader, or its own catching up while it is out. `status` and a timed-out `up` print that, with the remedy.

**Test.** `StopLeaseTest.aMemberIsLostWhileAnotherIsInMaintenance`.
