# A live WebSocket was taken for silent, and lost its orders

**Found by** model testers that had not written the code, on real processes, in two ways.

| How it showed | Cause | Fix |
|---|---|---|
| A client read 3 MB of `orders` at 5 Mbit/s, and its timer of 1 s fired | Pings went by the clock, and lay behind the answer in the sockets' buffers | A ping follows every 32 KiB. After `cancel_on_disconnect`, a longer message goes in fragments with pings between them |
| With settlement down, a client that polled `fills` got no answers to its orders, and then its timer fired | 256 waiting reads held up all later operations, until the gateway stopped reading, pongs included | Reads wait in a queue of their own, and timers and transfers are counted apart. If that queue is full, a socket that has used a timer has further reads refused |

Only a frame from the client counts as life, as before, so a dead client's timer fires as soon as it did.

**Not taken.** Counting the progress of TCP as life: a frozen program's kernel goes on acknowledging, and a proxy's buffers hide a reader's progress. Fragments on every stream: a hand-made client that works today may not join them.

**A third way**, which another model tester showed: a long answer from before the first `cancel_on_disconnect` has no pings inside. The ping behind it is now marked, and the short limit of silence begins with its pong.
That [made a timer late](timer-behind-a-long-answer-fires-late.md). Tested by `aStreamIsNotTakenForSilentWhileItReadsALongAnswerFromBeforeItsTimer`.

The tests check the pings, and that the socket is still read. That a short timer then stays unfired depends on the host's load, and was checked with the testers' scripts.

**What remains.** A link must carry 32 KiB within the timeout. A client with 65,536 unanswered requests and 1,024 more is still not read.

**Cost.** One pong for each 32 KiB. A socket can hold 1,024 more operations, which count for its key's memory.

**Tests.** `WebTradingTest.aGuardedStreamHasPingsToAnswerAllThroughALongAnswer` and `aGuardedStreamIsStillReadHoweverManyOfItsReadsWait`.
