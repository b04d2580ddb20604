# A clean close of a WebSocket dropped its last requests

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A client sent 200 cancels and a close frame. The close was confirmed with code 1000, and orders stayed.

**Cause.** A stream serves 96 operations a turn, from a backlog. The close frame was handled as it was read, so it overtook that backlog and cleared it.

**Fix.** The close is confirmed only once the backlog is empty and every request and call with an effect has had its answer. After 5 s the stream closes with 4504 instead.
The first fix still dropped everything if the client hung up right behind its close frame, as another tester found. The stream now outlives its channel for those 5 s, and its memory stays counted.

**Options.** Serving the backlog and closing at once is not enough: the gateway's own client may still lose a request with its connection to funds, and a closed client repeats nothing.
Waiting with no limit would let an absent partition hold the socket, and with it a cancel on disconnect. FIX and HTTP already serve in order up to the end of their input.

**Test.** `WebTradingTest.whatComesBeforeACloseIsActedOnBeforeTheCloseIsConfirmed`.
