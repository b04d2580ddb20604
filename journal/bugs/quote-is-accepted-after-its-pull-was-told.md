# A quote was accepted after its client had been told of a trip

**Found** by CI, where `QuotesTest` once got 200 for a quote that it expected to be rejected as `protection_tripped`.

**Cause.** A race in the test, and a sentence of the manual that invited it. A shard decides a trip, and gateways and funds read its log independently.
So a client can hear `pulled` first. Funds then accepts its next quote, and the shard ends that as `protection_tripped`. No level is placed either way.
The manual said that only quotes "on their way" end so.

**Staged** by tripping a protection 400 times and quoting at once on `pulled`. Of 200 such quotes 33 were accepted, and each then ended as `protection_tripped`.
Of 200 that followed a read of balances, which waits at [the barrier](../../docs/funds.md#the-barrier), none was.

**Fix.** The manual says to expect either answer. The test requires one of the two for a quote that races, and the rejection after a read.
The product could close the window only by making every protected quote wait for its shard, which would cost makers a round trip on each quote.

**Its kind** is a test that expects funds to act on a shard's event that only the client has heard of. Funds waits at the barrier by itself before it rejects for money, room or an id in use.
That leaves trips and the breaker's pause. The FIX case of the same test had the same race, and no test expects a rejection in a pause.
The case of a limit by value sent its takers without waiting for the other partition's quotes to rest, and now waits.
