# Under rations, flooding FIX sessions stopped every cancel of their key

Found by a model tester that had not written the code, who attacked [the rations](refusals-filled-the-disk.md) with sixteen engines that reconnect.

**How it showed.** With funds close to its budget, the key's HTTP cancels on another gateway got 504 for over a minute.

**Cause.** A new connection has no debt, so a key's whole debt is bounded too. Each reconnect logged a large piece of a tape until that bound was reached, and then
all the key's connections waited, also those that owed nothing. By reading there was a second way: what waits for rations counts towards the key's share of the leader's queue,
at which the gateways stop reading the whole key. The messages of connections that had closed stayed there.

**Fix.** The bound depends on what the next message is (`LogQuota.Claim`). Long calls and the opening of a tape stop first, at a third of the overdraft, so flooding engines cannot
come back for the rest. Cancels on an attached session meet no bound but their own connection's. Under rations the leader has gateways hold single connections, and a key
only once it has about 12 MiB waiting. A connection that has closed, and may not go on, loses its unanswered messages, as it would with its gateway's link.

**Not taken.** Charging the debt to the session in place of the connection: sixteen first pieces pass the bound as well. Having each message earn its cost in advance: an attach
then waits for its equal part among hundreds of flooders.

**Cost.** While a key is past the first bound, its FIX Logons and large blocks of reports wait in turn, so a session that does not flood can be disconnected too. Its orders can be cancelled through the other APIs.

**Tests.** `FixBudgetTest.sessionsThatFloodAndReconnectUnderRationsStopNoCancelOfTheirKey`, `LogQuotaTest` and `InboxTest`.
