# A session never got through an account's queue of over three seconds

**Found by** a model reviewer, in seed 22898790336654 of `sim --auctions --fix`, at `b4da2586`. Two FIX sessions kept an account's queue in funds growing. A third session's
93 requests, with cancels among them, had no answer for 23 s, while later ones of the others were decided. 0.5.0 has the same code.

**Cause.** A client that has had no answer for 3 s attaches again, in case a message was lost. Funds then drops what the earlier attach has waiting, and the copies
join the back of the queue. The other two had requests near its head, so they kept getting answers and never did that.

**Fix.** The wait doubles each time that it ends with the attach confirmed, and an answer resets it. An attach that gets no reply is still repeated after 3 s.
Funds could instead keep a request's place across attaches. That would also save the first lost turns, but a displaced client's requests would then stay in the queue.

**Test.** `SessionTest.aRequestGetsThroughAQueueThatIsLongerThanTheClientsPatience`, which fails without the fix. The seed passes with it.

**Still open.** With the fix, 1 of 300 fresh seeds of that kind ended alike: 399651306626, at `0733a783`, left a session with 256 requests unanswered.
A trace of its account's queue at `d36fabb4` shows why. Two other sessions add about 450 requests a second, and about 250 leave. In 32 s the queue grew to 7,200, and the wait at its head to 14.6 s.
The session attached again after 3, 6 and 12 s, each time before its requests had reached the head. Doubling cannot be relied on to catch up with a queue that grows this fast, and a faster growth would beat any other factor.

A fix belongs in funds: keep a request's place when the same client attaches again, or refuse new requests once an account's queue is seconds long. Today only the count of all waiting requests is limited.
Either changes the order of decisions or what is refused, and neither was tried. The case is `session-starves-behind-a-growing-queue.py` in `verify/known-issues`.
