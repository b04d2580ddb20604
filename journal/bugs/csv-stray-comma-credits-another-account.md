# A stray comma credited another account

Found by a model that tried the release as an operator.

**How it showed.** Under the header `asset,amount,account,note`, the row `USD,12,50,2` meant 12,50 for account 2. It credited 12 to account 50.

**Cause.** The [earlier guard](csv-decimal-comma-among-notes.md) watched only an ignored column that directly follows an amount, and judged it by the other rows. That was the third
heuristic for this kind, and each had left a case.

**Options.**

| | Ends the kind | Cost |
|---|---|---|
| More statistics of the column | No: `5,100` beside `12,50` has the bytes of a valid file | |
| Refuse every unknown column | Yes | Every export with a note, a date or a name is refused, though nearly none can be misread |
| Refuse a row that has two readings | Yes, wherever the row could have left a cell out | A whole amount before a column of codes must be written `5.0` |

**Fix.** The third. `SecondReading` notes what each cell of the row was used as. It then joins each pair of neighbours, moves the later cells left, and asks whether they still fit. That finds a comma in an
amount, in an account and in a note, with any order of columns, and it needs no other row, so the refusal comes at once. `Spills` is gone.

A first idea was to do this for every row. But `P,B,Q,1,1,10,20` is a clean row of a pairs file, and also reads as a tick of 1,1 with the last fee left out. So a row that fills a header of known columns stands as written.
[Usual ticks and lots](decimal-comma-in-a-full-row-of-pairs.md) later became an exception.

**Test.** `InputFilesTest.aRowThatCanBeReadInTwoWaysIsRefused` and `aStrayCommaInAReplaceCannotChangeItsTarget`.
