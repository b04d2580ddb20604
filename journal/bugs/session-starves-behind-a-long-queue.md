# A session never got through an account's queue of over three seconds

**Found by** a model reviewer, in seed 22898790336654 of `sim --auctions --fix`, at `b4da2586`. Two FIX sessions kept an account's queue in funds growing. A third session's
93 requests, with cancels among them, had no answer for 23 s, while later ones of the others were decided. 0.5.0 has the same code.

**Cause.** A client that has had no answer for 3 s attaches again, in case a message was lost. Funds then drops what the earlier attach has waiting, and the copies
join the back of the queue. The other two had requests near its head, so they kept getting answers and never did that.

**Fix.** The wait doubles each time that it ends with the attach confirmed, and an answer resets it. An attach that gets no reply is still repeated after 3 s.
Funds could instead keep a request's place across attaches. That would also save the first lost turns, but a displaced client's requests would then stay in the queue.

**Test.** `SessionTest.aRequestGetsThroughAQueueThatIsLongerThanTheClientsPatience`, which fails without the fix. The seed passes with it.

**That was not enough.** With the fix, 1 of 300 fresh seeds of that kind ended alike: 399651306626, at `0733a783`, left a session with 256 requests unanswered.
A trace of its account's queue at `d36fabb4` shows why. Two other sessions add about 450 requests a second, and about 250 leave. In 32 s the queue grew to 7,200, and the wait at its head to 14.6 s.
The session attached again after 3, 6 and 12 s, each time before its requests had reached the head. Doubling cannot be relied on to catch up with a queue that grows this fast, and a faster growth would beat any other factor.

**Second fix.** Once a request has waited for 2 s in a queue that several sessions share, funds refuses the account's new orders and replaces as `overloaded`. The queue then stops growing, so doubling catches up.
A session that is alone in the queue is still never refused, since `send` relies on that. Keeping a request's place across attaches was the other way. It would have left the wait without a bound, and a
request whose place had just come up would have fallen behind its successors.

**Its test.** `LongLineTest.aLineThatHoldsUpAnotherSessionStopsGrowing`. At `8ae73537` the seed fails, and with this change alone it passes.
