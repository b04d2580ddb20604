# An order on a pair's new tick was rejected for good

**Found by** a model tester, on real processes.

**How it showed.** A gateway stood still across `pair relist`. An order on the new tick then got a final `off_tick` from it, and one that fitted both grids `pair_relisted`. A second later the first was accepted.

**Cause.** An API reads decimals by the listing that it knows. Funds saw that the listing had ended, but upheld the fault. FIX did not ask funds at all.

**Fix.** Funds answers `pair_relisted` to any request marked once whose terms were judged by an ended listing, a failed quote included, and keeps no receipt of that answer.
The APIs' clients turn it into the refusal `not_ready`. FIX now sends an order that is off its grid to funds, as HTTP does.

| Not taken | Why |
|---|---|
| `not_ready` from funds, for every client | A Java program that keeps the old id would retry for ever |
| Go by the venue's version in the envelope | The gateway's loop can hear of the relisting before its API's thread does |
| Mark the APIs' requests, or their sessions | A field takes each HTTP order off the shortest path. Funds of 0.7.0 closes a connection whose `Attach` is longer |

**Cost.** A FIX order that is off its grid waits one round trip for its rejection. A request that is rejected as `pair_relisted` has no status, and its id may be used on the new listing.

**Open.** That cost breaks a promise to Java and binary clients, which see the rejection: every copy should get the first answer. A seed of `WrongElectionsTest` showed it, as `pair_relisted` and then `not_received`. No request acts twice.
The old bug hit every API with a wrong final answer, and this one takes a client that sends a rejected id again, so the fix stays. Left to try: keep the receipt, and let only a copy that an API has read by name pass it.

**Test.** `RelistTest` of funds, and `FixRelistTest`.
