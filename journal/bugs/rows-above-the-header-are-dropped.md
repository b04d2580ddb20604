# Deposits above the header were dropped in silence

Found by a model tester of the operator's tools.

**How it showed.** `101;USD;1 250,00` above the header was skipped as a title. The command said "1 of 1 deposits applied", and had paid one row of three.

**Cause.** The test for a row of data knew only digits, points and commas, and looked at cells whose spaces had become underscores.

**Fix.** It asks `NumberStyle`, which reads the amounts, about the cells as they are.

**Test.** `InputFilesTest.aBadFileIsRefusedWithItsPlace`.

**Cost.** None.
