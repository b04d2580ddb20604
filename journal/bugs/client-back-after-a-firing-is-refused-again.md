# A client that was back after a firing had a new order refused

**Found by** a full CI run, and then by a model tester on real processes.

**How it showed.** A link stalled for 4.5 s, so its timer fired. An order that the client sent after it had heard of the firing was refused as `timer_fired`. On a busy host that failed `WithdrawnTrustTest`.

**Cause.** After 3 s of silence the client attaches again. It then heard of the fence under the earlier epoch, forgot it since funds would tell of it again, and meanwhile sent the new order into it.
FIX and WebSocket sessions use the same code. And a renewal that had timed out in the silence counted as a refusal to start the timer, which also lets orders run into the fence.

**Fix.** The client keeps the fence, and holds later requests, until the attach is confirmed. The same count of firings is the same fence. Calls from before a fence no longer count as refusals.
Lifting the fence at once under the new epoch would be unsafe: funds would tell of it again, and the second lift could end a later firing's fence.

**Test.** `ProxyTest.anOrderSentAfterHearingOfAFiringWaitsForAnAttachThatIsUnderWay`, and the three after it.

**Cost.** After a firing, cancels also wait for an attach that is under way. If a connection is lost with the lift on it, the orders behind the lift are still refused, and may be retried: the client cannot tell that from a new firing.
