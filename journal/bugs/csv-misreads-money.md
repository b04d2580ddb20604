# CSV input misread money

Found by a model tester that had not written the code.

**How it showed.** `…,gtc,60,500,2,` rested as 500 at 60. `101,USD,1,250.50,` under a header with a `note` credited 1. A UTF-16 file that was cut inside `125000` credited 125. In a file with tabs, `1.500` was taken as 1.5.

**Cause.** A cell beyond the header passed if it was empty. Any zero byte at the end passed for half of a line break. Only semicolons were taken as a sign that points may group thousands.

**Fix.** Each is refused with its line. Two more of the kind were found by reading, where the row also leaves out its last, empty cell: a `new` row with a target is refused, and so is an amount
followed by three digits in an ignored column, unless the file's other rows show that column in use and none is short.

A tester then got `+1,250.50` through; the sign is now left aside. A decimal comma, `12,50`, in a row that leaves out its last cell is refused where the file gives a sign of it: another row is short, or every row has two digits there. A file in which every row has every cell, and nothing else is odd, is valid CSV and is read as such.

**Tests.** `InputFilesTest`.

**Cost.** Some files that loaded rightly are now refused: rows with a final separator that the header lacks, and files with tabs or bars whose only fractions have exactly three decimals.
