# One cut link ended with every order refused

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A consumer could not reach one copy of its upstream. That copy never trimmed, nobody was sick, and at three quarters of its budget all orders were `disk_full`.

**Cause.** Pins travelled only on the direct link.

**Fix.** A copy that a pin has held back by a segment for a second asks the other copies for the pins that they have at first hand, on a link that is still open. Any pin that a consumer has
given is safe to trim by. Retired twins, which consumers no longer pin, trim in the same way.

**Cost.** A new message, `ASK_PINS`, at most once a second for each log.

**Tests.** `StoreTest.trimsByThePinOfAConsumerThatReachesOnlyItsTwin`, and the drill `CUT_CONSUMER`.
