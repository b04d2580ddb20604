# Judging stops

The plain book and the checker got their rules for stops from a model that had the written rules and the formats, and had not read the matching code.

**Against the machine.** With stops in the random flow, the two agreed on every trade, outcome and lock at the first try. They differed in two matters of format: the machine gives a stop's state before each `done`,
and it marks an empty cascade when the request that triggered it has also tripped the breaker. The plain book now does both.

**In the checker,** an entering stop runs like a request, under the `pair_seq` that its owner was told. The checker keeps its own queue, so it catches a stop that enters early, out of turn or never.

| How an entry moves money | Why not, or why |
|---|---|
| As one effect, like a request | A read waits for its account's own requests to finish, but not for a stop that another account has triggered. It may so see the first piece of a long sweep |
| Each fill by itself, like a maker's | Chosen |

Its effects are possible from when the triggering request was sent, so a queue that waits through an auction holds the sweep of the accounts there.
