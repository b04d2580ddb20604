# A WebSocket's handshake was read in two ways

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With its subprotocols in two header lines, a client got a binary feed that the answer had not agreed. `Upgrade: websocket, h2c` got a 500.

**Cause.** The door searched all lines and lists of a header. Netty's handshaker then read the request again, and looks only at the first line, or at the whole value.

**Fix.** Netty is handed the door's findings in place of those headers.

**Test.** `WebTradingTest.aHandshakeMaySpreadItsChoicesOverListsAndLines`.
