# A decimal comma in a pairs row that looks full

**Found by** a model tester.

**How it showed.** Under seven headings, `X-Q,X,Q,2,5,1,10` meant a tick of 2.5, a lot of 1 and one fee. It listed a tick of 2, a lot of 5 and two fees.

**Cause.** The comma adds a cell and the missing fee takes one away, so the row has the bytes of a clean one. A reader can only refuse both, or neither.

| Refuse | Ends the kind | Clean rows that are refused |
|---|---|---|
| Every full row with a second reading | Yes | Nearly all with a whole tick, a whole lot and a fee, such as `1,1,10,20`. A spreadsheet drops the `.0` that would mend them |
| Every short row | No, this one looks full | |
| A second reading that gives a usual step | No | A tick of 2 with a lot of 5 or 50, a tick or lot of 1 before a 25, and the like |

**Fix.** The third. A usual step is a half, quarter or eighth that divides a round number. Steps below 1 were refused already, since their first half is 0.

**Left.** A step such as `1,1` or `1,5` in a row that also leaves out its last cell. Only the first option ends that, and it was judged to refuse far more sound files than it would save.

**Test.** `InputFilesTest.aDecimalCommaInAUsualTickOrLotIsRefusedThoughTheRowLooksFull` and the next.
