# `orders` showed a waiting stop as a resting order

**Found by** a model tester, on real processes.

**How it showed.** The list had a sell at 94 below a buy at 99, and nothing said that it was a stop.

**Cause.** The columns that tell it came only with `--stop-prices`.

**Fix.** They come whenever an order of the list fills them. To print them always would break every script that compares a list of plain orders whole, for no gain to it.

**Cost.** The header comes first, so plain rows wait in memory, at about 35 bytes each, until a stop or the end is met. `--stop-prices` prints at once. While a partition is away the columns are always there, since its orders are not known.

**Test.** `OpenOrderRowsTest` and `EndToEndTest`.
