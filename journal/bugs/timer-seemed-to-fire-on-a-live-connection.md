# A timer seemed to fire on a live connection

This was a fault of the check. The product was not changed.

**Found by** a model tester's check of the promises, with seed 7412, on a crowded host.

**How it showed.** A WebSocket's cancel on disconnect of 2 s fired 1.7 s before its client left, and no fault had touched the gateway.

**Cause.** The recorder's one thread stood still for 1.1 to 1.7 s in each of several turns, and it needs more than one turn to answer a ping. In seconds from the firing:

| Time | The record |
|---|---|
| -4.95 | The client sends an order. A client in another process sees it rest 22 ms later |
| -1.82 | The first client reads that it was accepted, but not yet that it rests. Later pings lie behind that report |
| -0.45 | It sends its next order, which the venue never accepts |
| +1.47 | It reads that the first order rests |

So it sent no order for 4.5 s, and answered no ping for at least 3.1 s. The gateway rightly takes a client that is silent for its timeout as gone.
The record lacks the client's own pings. One at -3.6 s would explain the time of the firing, and one at -1.8 s cannot be ruled out from the record alone.

**Fix.** The check had taken an open socket for a live client. It now records every write to the socket, and excuses a firing only after a recorded silence as long as the manual allows, or the client's own close frame.

**Not settled.** A timer of 1 s once fired at a load average of 215, and that record was not available. A gateway that gets no processor for three quarters of a timeout cannot renew it, and funds cannot tell that from its death.
