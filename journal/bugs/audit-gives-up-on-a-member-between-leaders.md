# The audit of a sound venue gave up on a member that had no leader

**Found by** a full test run on a loaded host, in `StopLeaseTest`.

**How it showed.** Soon after `process replace`, `audit` exited with 3: "the archive of funds-0 on funds-1: its start is not known yet".

**Cause.** The audit waits until every copy is live, and then asks each once to check its archive. A funds member knows where its archive starts only while it has a leader and its state has caught up.
A new member is live before that, and any member loses it during an election. The audit took that passing answer for a final one, so any audit could fail on a crowded host.

**Fix.** That answer, and "its log is not open", are now one value, `Damage.NOT_READY`. The audit asks again for as long as a service may take to recover. It does so too where it asks whether an unreadable log is damaged.

**Not chosen.** A stricter wait before the question would leave the election that comes between the two.

**Test.** `CurrentReadsTest.anAuditWaitsForAMemberThatHasNoLeaderJustAsItIsAsked` stops the other two members around the first question, and fails without the fix.

**Cost.** If a member stays leaderless after the audit has begun, the audit says so 30 s later.
