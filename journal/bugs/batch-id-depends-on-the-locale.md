# A batch id that is not ASCII depended on the locale

Found by a model tester that had not written the code.

**How it showed.** Under `LC_CTYPE=UTF-8`, which ssh passes on from a Mac, a rerun of `deposit --batch Löhne-März` paid again, and two Chinese ids of one length were the same batch.
In every locale, `ledger` and `statement` printed such letters as `?`.

**Cause.** In a locale that is not installed, the JVM turns each byte above 127 into U+FFFD. The CSV writer knew only ASCII.

**Fix.** Every command refuses an argument with U+FFFD in it. Output is UTF-8. The launcher was not taught to mend more locales, since a rerun of a batch that an earlier release
took under its garbled id would then pay again.

**Tests.** `ArgumentsTest`, `CsvOutputTest.textKeepsItsLettersAndStartsNoFormula`.

**Cost.** A batch with a garbled id cannot be rerun. Its rows are in `ledger`.
