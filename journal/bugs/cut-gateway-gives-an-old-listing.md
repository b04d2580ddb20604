# A gateway that was cut from several partitions gave an old listing

**Found** by a model that staged a lead from [an earlier fix](paused-gateway-gives-an-old-listing.md), on real processes with two partitions.

**How it showed.** A gateway was cut from all of funds, and `pair state` halted a pair through the other. After the command had returned, the first still listed the pair as open, or the reverse, in 4 tries of 4.
Cut from the first partition alone it was right in 4 of 4, since the others had told it.

**Cause.** The listing had to be given while the first partition was down. So with several partitions it was given on the lease alone whenever the first could not be asked.

**Fix.** The gateway then asks another partition's leader (`Freshness.confirmDoneChanges`), since an operator's command returns only once every partition has its change. If that fails too, the answer is `not_ready`.
Only the first partition can still show that a key or a pair is unknown.

**Left.** A change whose command has not returned can be in one gateway's listing before another's. Refusing that would leave the other partitions without a listing while the first is down.

**Cost.** While the first partition is out of reach, the listing takes a round trip to another, and is `not_ready` during an election there.

**Tests.** `ApiMemoryTest.aGatewayThatCanAskNoneOfSeveralPartitionsGivesNoListing`, three in `OldViewTest`, and `AbsentPartitionApiTest.theListingIsGivenWithoutTheFirstPartition`.
