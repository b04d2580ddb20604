# Reads well within a key's rate got 429

**Found by** a model tester that had not written the code, on an idle venue.

**How it showed.** Of 250 `fills` that one WebSocket asked at once, over 200 were `rate_limited`.

**Cause.** Funds charged for each. The gateway then refused all but two, and the client sent the others again every 20 ms, to be charged again.

**Fix.** They wait in the gateway, where keys take turns. One that has not started after 5 s fails retryably, so in an outage of settlement a read is charged about that often, or as often as its turn comes.

**Test.** `FillSearchesTest`.
