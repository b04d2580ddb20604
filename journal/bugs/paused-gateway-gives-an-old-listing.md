# A paused gateway gave an old listing

**Found** by a model that staged a tester's lead: it paused a gateway for under 2 s while a pair was halted, and asked it for the listing once the other gateway had told of the halt.

**How it showed.** In 3 of 14 tries the listing called the pair open, or the reverse. After longer pauses the answer was 503.

**Cause.** The listing came from the gateway's own copy, which its lease allows to be 2 s old.

**Fix.** `listing` first makes the round trip to funds that an unknown pair or key does.

**Cost.** That round trip, shared by all who ask together. With one partition, `listing` is `not_ready` during an election. With several it was still given while the first was out of reach, which was [another bug](cut-gateway-gives-an-old-listing.md).

**Test.** `ApiMemoryTest.theListingWaitsForChangesThatTheGatewayHasYetToHearOf`.
