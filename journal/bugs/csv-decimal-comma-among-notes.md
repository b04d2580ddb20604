# `12,50` was deposited as 12 when another row had a note

Found by a model that read the manual against [the earlier fixes](csv-decimal-commas-of-unequal-length.md) of this kind.

**How it showed.** Under the header `account,asset,amount,note`, the rows `1,USD,7,rent` and `2,USD,12,50` credited 7 and 12. `1,250.50` credited 1 in the same way.

**Cause.** A stray comma was suspected only if a row was short, or every row had one. Any other cell in the ignored column, even an empty one, cleared the whole file.

**Fix.** `Spills` judges each ignored column that follows an amount by all its cells. Up to three digits after a whole amount are refused if they stand out there: among text, empty cells,
or numbers that are all at least two digits longer. The message has the line, and how to write either meaning.

**Left at the time, and [ended since](csv-stray-comma-credits-another-account.md).** `1,USD,5,100` and `2,USD,12,50` under `account,asset,amount,branch` is valid CSV with two branch codes, and has the same bytes as a file with a stray comma.
So has `1,2345` among notes, where 2345 may be an invoice's number. Refusing every number after a whole amount would refuse most files that have a column of codes, references or fees there, which 0.4.0 promised to read.
The case is `decimal-comma-passes-for-a-code.py`.

**What the fix broke.** A model tester then found six well-formed files that it refuses. A fee of `0` changes no amount on either reading, and now passes beside blanks or longer fees. `00` passed too at first, until another tester deposited `1,00,000` as 1. Invoice numbers with one blank, and columns of money of unequal width,
stay refused: a file of decimal commas in which one row has none looks the same. Quoted cells do too, since the CSV library does not say which were quoted.

**Test.** `InputFilesTest`.

**Cost.** A file in which a whole amount is followed by a note such as `42`, among notes in words or empty ones, is refused until that amount is written with decimals.
