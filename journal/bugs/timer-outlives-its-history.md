# A timer outlived a restore

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A timer that ran when the backup was taken cancelled new orders after the restore. Its key was revoked, so nobody could renew or stop it.

**Cause.** A new history ended the sessions and the orders, but not the timers.

**Fix.** It stops them too.

**Test.** `TakeoverTest.aRestoreStopsItsTimer`.

**Cost.** None known.
