# Four faults around a relisting

**Found by** a model tester and the simulator, before relisting was released.

| How it showed | Cause | Fix |
|---|---|---|
| `history --pair` denied an order from before the relisting | It compared the pair's latest id | It takes every listing's |
| A pair that had been opened during the venue's halt came back halted | Its new listing joined the halt, as any new pair does | It takes over the old one's state, and its place in the halt if it had one |
| A resent pull was `repeated`, but had no fate | A pull goes to the latest listing, and only earlier ones were searched | One search of all listings serves quotes, pulls and their fates |
| The leader of a partition other than the first stopped | It looked at the new listing's phase, which the shard had reported before the partition knew the pair | It looks only at pairs that it knows |

**Tests.** `RelistTest`, in funds and in the system tests.
