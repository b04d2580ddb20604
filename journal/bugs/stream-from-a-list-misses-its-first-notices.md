# A stream from a list of orders could miss its first notices

**Found** by a tester, a model, by reading. It was staged with the real client and gateway in simulated time, and not on processes.

**How it showed.** The cursor of `/v1/orders` was ahead of the stream's gateway, and some other report came before the gateway had caught up. A deposit just after `ready` was then never told.
Nor had the cursor of `ready` a place in the transfer lane, so a resume from it would have missed notices and reversals too.

**Cause.** Such a cursor gets its place in that lane from the gateway's first status, which waits while the cursor is in doubt. A WebSocket skips what comes before it is ready,
and connects again for it. A client that has skipped a frame takes nothing from a status, so the second connection started the lane anew.

**Fix.** A client whose cursor has no place in the lane, and no stamp to find one by, takes that of the status in any case.

**Test:** `OldViewTest.aStreamFromAListThatIsAheadOfItsGatewayMissesNoNoticeOnceItIsReady`. It fails without the fix.

**Cost:** none.
