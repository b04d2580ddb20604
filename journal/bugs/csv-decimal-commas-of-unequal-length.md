# `12,50` beside `7,5` was deposited as 12 and 7

Found by a model tester that had not written the code, in the fix for [CSV input that misread money](csv-misreads-money.md).

**How it showed.** Under the header `account,asset,amount,note`, the rows `1,USD,12,50` and `2,USD,7,5` credited 12 and 7.

**Cause.** A decimal comma was suspected only if every row had exactly two digits in the ignored column, and many programs drop a last zero.

**Fix.** One or two digits in every row is refused, with the line and the way to write either meaning. A file with longer codes there, or with any text, is valid CSV and is read as such.

**Test.** `InputFilesTest`.

**Cost.** A file of whole amounts that are all followed by an ignored number under 100 is refused until one amount is written with decimals.
