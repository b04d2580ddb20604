# Two lost machines whose names got no answer kept a restarted member out

Found by a model tester that had not written the code.

**How it showed.** DNS stopped answering for two lost machines. A funds follower that then restarted, on a sound machine, was never live again.

**Cause.** A process looked all names up on one thread, in order. A link that is not open in 3 s is dialled again, and queued another look-up, each of which
took the resolver's 10 s. So the queue grew, and every answer for a live machine came after its link had given up.

**Fix.** `Resolver` gives each address one look-up at a time, on a thread of its own, and later callers share it.

**Test.** `ResolverTest`.

**Cost.** A short-lived thread for each dial by name.
