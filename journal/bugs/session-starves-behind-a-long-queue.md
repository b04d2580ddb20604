# A session never got through an account's queue of over three seconds

**Found by** a model reviewer, in seed 22898790336654 of `sim --auctions --fix`, at `b4da2586`. Two FIX sessions kept an account's queue in funds growing. A third session's
93 requests, with cancels among them, had no answer for 23 s, while later ones of the others were decided. 0.5.0 has the same code.

**Cause.** A client that has had no answer for 3 s attaches again, in case a message was lost. Funds then drops what the earlier attach has waiting, and the copies
join the back of the queue. The other two had requests near its head, so they kept getting answers and never did that.

**Fix.** The wait doubles each time that it ends with the attach confirmed, and an answer resets it. An attach that gets no reply is still repeated after 3 s.
Funds could instead keep a request's place across attaches. That would also save the first lost turns, but a displaced client's requests would then stay in the queue.

**Test.** `SessionTest.aRequestGetsThroughAQueueThatIsLongerThanTheClientsPatience`, which fails without the fix. The seed passes with it.

**Still open.** With the fix, 1 of 300 fresh seeds of that kind ended alike: 399651306626, at `0733a783`, left a session with 256 requests unanswered. Its queue was not traced.
It probably grows faster than the wait does, and funds refuses nothing for a queue's length.
