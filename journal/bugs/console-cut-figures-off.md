# The console cut figures off

**Found by** a model tester, in a browser.

**How it showed.** At 1,280 pixels, in an account with an `oco` or a long stop, a quantity of 250,000,000 read as 250.

**Cause.** No cell may break, since a broken number reads as two. A table that did not fit therefore ran past its box, whose scroll bar browsers hide. Two earlier fixes had each made room for one example, and the column of conditions was in neither.

**Options.** Wrapping only the conditions mends this example, but seven columns with a 19-digit id and two long amounts still do not fit. Smaller type or a wider box only moves the limit.

**Fix.** Conditions wrap between words. Beyond that, `keepTablesWhole` measures each box whenever its content or its size changes. While a table's columns do not fit, each row wraps between its cells, and each cell carries its heading. That covers the assets and the book too.

**Test.** `ConsoleTroubleTest.noTableIsWiderThanItsBoxWithLongStopsAndLabels`, at five widths from 500 to 1,920 pixels. `Browser.cutTables` judges every table on the page.
