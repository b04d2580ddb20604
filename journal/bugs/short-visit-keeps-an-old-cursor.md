# A short visit left a quiet client with its old cursor

**Found by** a model tester that had not written the code, on real processes with no fault. It was the rest of [an earlier bug](quiet-websocket-meets-a-gap-within-the-grace.md).

**How it showed.** With a grace of 30 s, a WebSocket resumed after 25 s, sent `sync`, stayed for 3 s and left for 25 s again. It then met a gap, and never got the `done` of an order that had been cancelled meanwhile.

**Cause.** A quiet stream was told its cursor 5 s after its last message. That was `ready`, whose cursor was still the one that the client came with, so the absences added up.
A Java client that left straight after `sync` had the same fault, since its cursor moved only with its next ping.

**Fix.** A stream also tells its cursor once that is 5 s ahead of the last one told, by the stamps of any log (`ToldCursor`). A gateway sends `Status`, which has the cursor, before each `Synced`.

**Left.** A client that leaves without `sync`, before its stream has caught up and said so, keeps its old cursor. That takes up to a ping's interval more, which is half a second.

**Cost.** A `Status` for each `sync`, an empty message for each resume, and eight bytes for each shard on each WebSocket.

**Tests.** `ToldCursorTest`, and `SessionTest.aQuietClientsCursorHasPassedWhatItsSyncWaitedFor`.
