# A forced detach did not tell a witness that was in reach

**Found by** a model tester, on real processes.

**How it showed.** With only the line between the sites down, the forgotten standby said `ready` and was promoted. Both sites paid the same money.

**Cause.** `--force` never tried the witness.

**Fix.** Each member first tries to write the verdict, and takes the operator's word only after that (`ForcedDetach`). It goes on trying once the venue is alone, until it stops. A witness that hangs costs the command 2.5 s.

**Test.** `SiteEndingsTest.aForcedDetachTellsAWitnessThatIsInReach` and `aForcedDetachTellsAWitnessThatComesBack`.
