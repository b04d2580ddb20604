# A zone that came back made healthy leaders hand over

Found by a run on separate machines.

**How it showed.** Within 0.4 s of the end of a cut, three of five leaders were called sick and handed over, and clients had a gap of 1 to 2 s.

**Cause.** A leader is sick if it lacks a link that a follower has. Links come back as each member happens to dial again, so the follower was sometimes first.

**Fix.** For 2 s after a lasting cut has ended, a member still reports it, which excuses the same cut in the others.

**Test.** `DegradationTest.aLeaderThatIsTheLastToReachAReturningMachineKeepsTheLead`.
