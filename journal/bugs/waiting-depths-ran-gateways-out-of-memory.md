# Depths that waited to be written ran a gateway out of memory

Found by a model tester that had not written the code.

**How it showed.** A read-only key asked for 256 depths of 10,000 levels on each of 100 WebSockets, and read every reply. The gateway ended in one run of two.

**Cause.** The market-data thread makes depths much faster than a door's thread writes them, and only their number was limited.

**Fix.** An answer that another thread makes takes its largest size from the key's share of the [budget](frame-lengths-ran-gateways-out-of-memory.md) before it is asked for,
and gives it back once it is written or dropped. Closing connections could not bound this, since the work outlives them.

Reading found more of the kind on WebSockets, all now counted: parsed operations (64 KiB of `{},` take 4 MB), fragments, the fields of open calls, the
session's window (up to 46 MB, which it keeps), and each session's own listing. Queues of market data were bounded only by number, for each pair. `Queues`
now bounds their bytes, counts an item once however many subscribers share it, and gives the slowest a new depth. Charging each subscriber in full was rejected: a crowd
that arrives together shares one depth, and would have been closed for memory that it does not use.

**Tests.** `ApiMemoryTest.depthsWaitForRoomAndOneThatCanHaveNoneIsRefused`, `operationsThatWaitCountForTheMemoryThatTheyTake` and `aKeyHasOnlyItsShareOfTheMemoryForQuietStreams`;
`FeedTest.whenAllQueuesTogetherAreFullTheSlowestStartAgainAndSharedItemsCountOnce`.

**Cost.** A key can have about 260 depths of 10,000 levels under way on the default heap, and 16 on the smallest, however shallow the books are.
