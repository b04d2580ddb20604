# A timer's call that had waited undid a later one, and a copy hid a firing

**Found by** the model that made [the first fix](renewal-hides-a-fired-timer.md), by reading. Another staged the first two on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| An HTTP `cancel-after` lay in a paused gateway. The firm stopped the timer through another, and then it fired | Nothing orders calls that have no session | The gateway notices its own pauses (`Pauses`), and each sending says how long the call may have waited. Funds refuses a change to a timer that has been set or has fired since (`TimerOrder`) |
| The firm's copy of a renewal said that a fired timer was running | The copy has the same bytes as the next renewal, for which that answer is true | The call may have a `reference`, from which its token is made |
| A gateway woke, read a dead client's last frames, and started its fired timer again, which then took other sessions' orders | A renewal started a timer that was not running | A door's renewals start none until the firm has answered a question that was asked after the firing |

No rule can mend the second case without the firm's help. One firm lost the answer `false` and sends the call again; another got it, placed orders, and renews.
The venue receives the same from both, and owes the first `false` and the second `true`.

A first try asked about pauses as the call was served, and failed on real processes: a door's thread that had to start first came too late. A connection is now judged as it is accepted, and bytes as they are read.

A model tester then had a renewal and a later stop wait in one gateway. Both had the start of the pause as their time, and the renewal undid the stop. An accepted call now counts from its acceptance, so of two that waited together the second changes nothing and gets 503.

A call can still be overtaken unseen in the network, as any HTTP request can.

**Not taken.** Dating each call by the venue's clock would also cover a stalled link to funds. It takes a second round trip, and a slow reply would make a prompt call look late.

**Cost.** The times are in the leader's memory, so an HTTP call that changes a timer, and is on its way through a change of leader, gets 503 or 504 and must be sent again.
So may one on a new connection in the quarter of a second after a pause. A live client's timer starts again one round trip later than it did. Two more fields in the call.

**Tests.** `TimerAnswerTest`, `PausesTest`, `ProxyTest.theirCallsSayHowLongTheyHaveWaited`, `FixCopiesTest.aGatewayThatWakesStartsAFiredTimerAgainOnlyOnceItsClientHasAnswered`, and `WebTradingTest` for the reference.
