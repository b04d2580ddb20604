# With no leader, `process replace` onto another machine reported failure

Found by a model tester that attacked the fix which lets a lost member be replaced with no leader.

**How it showed.** Step 2 of the runbook timed out, although both other members had taken the new address.

**Cause.** It waited for funds to announce the address. That needs the successor, which the operator starts in step 3.

**Fix.** It returns once both others have the address on their disks and the cluster file is written.

**Test.** `LostMemberTest.itsSuccessorMayBeOnAnotherMachineAndStartLater`.

A venue whose log has only its first entry cannot show that entry committed, so there the command says that no funds process is live. It holds nothing, and can be made anew.

**Cost.** None known.
