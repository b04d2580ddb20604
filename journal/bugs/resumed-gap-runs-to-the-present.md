# A client that left in the middle of a gap lost events within the grace

**Found by** a model tester's check of the promises, once, at 300,000 requests a second.

**How it showed.** A WebSocket that had left while it was catching up got a `gap` from a cursor that was 28.5 s old, where the grace is 30 s. Two matching processes had restarted, and one's clock had been set back.

**Cause.** The restarts and the clock were a wrong lead. The grace is counted on the monotonic clock, and a restart only makes a twin keep more.
A cursor from inside a gap has a stamp and no place in the log. So the gateway never asked the log, and opened a new gap from that stamp to the present, however young the stamp was.
That run's record is gone, but this case gives the same symptom on real processes with no fault: from a cursor 1.3 s old, the end of an order that came after the first gap was never told.
The simulator judged a cursor's age by its position, which inside a gap is always old.

**Fix.** The gateway asks the shard's twins for the place that follows the stamp. If their log has it, the client goes on from there with every event. If not, or if the twins run 0.7.0, the gap goes on as before.

The client is still told of a gap, which is then empty. The library promises to call `onGap` again after a reconnect within a gap, and a program that has restarted relies on that to reconcile.

| Option | Why not |
|---|---|
| Put the gap's end into the cursor | Clients move their own cursors, so those of 0.7.0 would drop it |
| Have gateways remember recent places | One that has just started knows none |
| End every gap at the log's start | That moves on while the gap is crossed, and a second gap would follow |

**Cost.** Such a resume reads up to one segment of each shard that has a gap. While a shard's twins are both down it waits for them, for up to 30 s, before it takes the fills from the ledger.

**Test.** `ResumedGapTest`, also with both twins restarting. The planted bug is `resumed-gap-runs-to-the-present`.
