# A dead client's orders traded after its timer had fired

**Found** by a model tester that had not written the code, who paused a gateway with orders unread in its socket.

**How it showed.** The timer fired, the gateway woke, and up to 600 of 600 orders traded, over WebSocket and FIX. An order that was resent on the session's next
connection was placed too.

**Cause.** A fired timer fences its session until the client has heard. A door's client is the Java library, which lifted the fence as soon as it had heard
itself.

**Fix.** A door now drives its client through a `Proxy`. At a firing it asks the firm a numbered question, which is a ping on a WebSocket. Orders that come before
the answer meet the fence, and so do copies from an earlier connection. Funds does not remember a refusal, so a second question follows those refusals:
otherwise a firm that missed them would resend the orders to an open session. The first new order after that lifts the fence.

**Cost.** After a firing, a firm that had orders in flight is refused as `timer_fired` for two round trips, and one that never answers pings for good.

**Tests.** `ProxyTest`, and `WebTradingTest.anOrderFromAClientThatHasNotHeardOfItsTimersFiringIsRefusedAndSoIsItsResend`.

**On FIX** the questions are TestRequests, which count only when their answers have their turn among the firm's messages. The tests are
`FixCopiesTest.anOrderThatWasOnItsWayWhenTheTimerFiredIsRefusedAfterAMove`, `ordersThatAPausedGatewayHadNotReadAreRefusedUntilTheClientHasHeard` and `aConnectionThatHasBeenTakenOverSetsNoTimer`.
