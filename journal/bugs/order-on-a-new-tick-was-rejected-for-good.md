# An order on a pair's new tick was rejected for good

**Found by** a model tester, on real processes.

**How it showed.** A gateway stood still across `pair relist`. An order on the new tick then got a final `off_tick` from it, and one that fitted both grids `pair_relisted`. A second later the first was accepted.

**Cause.** An API reads decimals by the listing that it knows. Funds saw that the listing had ended, but upheld the fault. FIX did not ask funds at all.

**Fix.** The APIs mark their requests (`Request.isReadByName`). Funds refuses a marked request as `not_ready` if its terms were judged by an ended listing, a failed quote included, and so leaves its id free.
FIX now sends an order that is off its grid to funds, as HTTP does. The mark travels as an origin, which FIX requests have anyway and which 0.7.0 accepts, so it needs no new rules.

**The first fix broke a promise.** It marked nothing: funds answered `pair_relisted` to everyone and kept no receipt, and the APIs turned that into the refusal. Java and binary clients saw a rejection that was not final,
since a copy for the pair's new id could act. A seed of `WrongElectionsTest` showed it, as `pair_relisted` and then `not_received`, and the checker was loosened for it. Both are undone.

| Not taken | Why |
|---|---|
| `not_ready` from funds, for every client | A Java program that keeps the old id would retry for ever |
| Go by the venue's version in the envelope | The gateway's loop can hear of the relisting before its API's thread does |
| Mark the APIs' sessions | Funds of 0.7.0 closes a connection whose `Attach` is longer, and a client does not know which rules are active |
| Keep every receipt, and let an API's copy pass it | An order that was rejected in Java could then act through HTTP |

**Cost.** A FIX order that is off its grid waits one round trip for its rejection. An HTTP or WebSocket order is up to four bytes longer on its way to funds, and no longer in the log. A gateway of 0.7.0 marks only its FIX requests.

**Tests.** `RelistTest` of funds has a case for each side, and both fail if no receipt is kept. `FixRelistTest` has the whole way.
