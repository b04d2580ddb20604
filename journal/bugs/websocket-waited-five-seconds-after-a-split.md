# After a split, a WebSocket's request waited five seconds

**Found by** a model tester, on real processes, with no fault.

**How it showed.** During `partition add`, every socket of a moving account that waited for each answer got none for 5 s. FIX and HTTP were served again within a second.

**Cause.** The stream's client takes no request while it attaches to a new partition. The stream then stopped serving its backlog, and counted on a report or a reply to start it again.
An attach brings neither, so the next turn was that of the quiet stream's cursor. The same went for a partition that is found to be away, or comes back.

**Fix.** A stream whose request is not taken asks to be told of its client's next step. A listener's call for each reason would have left the next reason out, and polling needs a timer for each socket.

**Cost.** A stream that is held up reads its first request again at each step of its client, as it did at each report.

**Test.** `SoundAccountsTest.anOrderBehindItsTimerIsRefusedSoThatACancelCanFollow` serves a backlog as the stream does. The stream's own line is shown only by the tester's script, since a test of it would have to measure time.
