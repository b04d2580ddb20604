# Judging quotes

**Problem.** The checker must judge quotes and the makers' protection without sharing the matcher's mistakes. A model that had not read the matcher's code for them wrote these rules, from the trading rules and a description of the reports.

- **A level is a row of the checker's book**, under its quote's negated id. So fills, auctions and the self-trade rule need nothing new, and no cancel finds it. A second book for levels would have doubled those rules.
- **A quote runs at its own `done`**, which is its last report and has both locks. An order runs at its first.
- **Locks have two bounds.** Funds decides before it knows what has filled. It must add at least the increase over the last quote, and at most the increase over what still stands.
- **Some causes are believed:** the key's rate and its cap on orders. Bad terms, sizes and deadlines are judged, and a lack of money is wrong if both sides were surely covered.
- **A rejection for a trip is judged at the end**, since it can be heard before the trip. The last `protect` that was sent before the quote must have tripped.

`QuotePromisesTest` has a history that was worked out by hand, and 27 ways to doctor it. It caught the checker's own first mistake: a trip during a `fok` was never carried out.

## What it found

- A resent pull whose first copy never came was rejected as `not_received`, and left the old prices live. The rules treat a pull as a cancel, so the venue was changed.
- A quote outlived a later mass cancel, if an earlier one was still on its way to the shard: funds took the ladder for removed already.
- **78 seeds that passed showed nothing.** Giving a quote its options dropped its levels, so the traffic was all pulls. Four planted bugs were then all missed, and no protection had tripped. So `QuoteSeedsTest` requires trips.
- The checker's own second mistake, in seed 500 with auctions: it placed a rejected quote at its last sending, although the first was the one decided. It now allows any of them.

The limit across pairs came [later](judging-terms.md).
