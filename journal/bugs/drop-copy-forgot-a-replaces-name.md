# A drop copy renamed an order, and then forgot the name

**Found by** a model tester, who compared four drop copies under a random load.

**How it showed.** A Java client replaced an order that had no label, and gave the replace one. The drop copy's Replaced report had `11=second|41=7`, and every later report `11=7`.

**Cause.** A shard gives a replace's label only to a tracked order. The drop copy announced the new name for every order, and then went by the shard's.

**A wrong first idea** was not to rename an order that has no label. But one with `once`, an iceberg or an `oco` is tracked without a label, and does take the new one. The replace's events do not say which kind they are about, so those orders would have changed their names unannounced.

**Fix.** The drop copy keeps the name in the order's row, and uses it whenever the shard gives none.

**Left.** A drop copy that starts later, or has had a gap, knows only what the shard does, and calls such an order by its number. So does an order status.

**Test.** `FixNamesTest.aDropCopyKeepsTheNameThatAReplaceGaveAnOrderWithNoLabel`, with the planted bug `drop-copy-forgets-a-replaces-name`.
