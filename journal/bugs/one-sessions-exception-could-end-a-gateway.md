# An exception in one session could end a gateway

A model tester that had not written the code ended both gateways this way over FIX. Reading then found the same opening on the other APIs, though no input that reaches it.

**Cause.** Whatever a callback throws stops its loop, which is right for a service. But the binary door caught only malformed frames, and nothing guarded a door's
clients, most of their listeners' methods, or the periodic checks of HTTP connections and WebSockets.

**Fix.** The binary door closes the connection whose frame threw, as `not_ready`. A door's client that throws, or whose listener does, fails alone as `internal`, which
the door answers as unknown, and tells no more reports. Every task of an HTTP connection or a WebSocket runs under its `attempt`. Each is noted, at most every 10 s.
An `Error`, or an exception in what all sessions share, still stops the gateway.

**Tests.** `ApiTest.aBugThatAFrameMeetsClosesOnlyItsConnection` and `ContainmentTest.aListenerThatThrowsStopsOnlyItsOwnClientOfAApisGroup`.

**Cost.** None.
