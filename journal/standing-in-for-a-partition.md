# Standing in for an absent partition

## The problem

An absent partition's orders and quotes go on trading. Two of their guards were the owner's work, and a model tester showed both missing:

- Only the account's partition added up the shards' fills for a limit by value. Under a limit of 500, four sales on four shards filled 1,600.
- A shard ends expired orders only ahead of a request, and a quiet one relied on the owner's timer. The order could not trade, but it stayed in the depth, with no `done`.

## Limits by value

| Option | Why not |
|---|---|
| Trip every such limit once the absence is logged | It pulls ladders that never reached their limit, and leaves the first second unguarded |
| Give each shard a fortieth of the limit meanwhile | The same, for a maker who is busy on one shard |
| The order log adds up | It reads no shard's log |
| The shard logs the limit beside each fill, and other leaders add up in memory | A new record amid a request's events, for every reader. A failover forgets the window |
| One deputy for each partition | Two absent neighbours leave a gap |
| **Every partition adds up every maker's fills** | Chosen |

A partition already reads all trades, and the shards' answers to all settings. So it keeps the settings, counts the others' level fills in replicated state, and sends a trip when one is reached.
It does so whether the owner is away or not, so nothing depends on detecting an absence. A second trip does nothing.

A trip from another partition can arrive after the owner has set the limit again. So settings have numbers. Every shard gets all settings in one order, and counts them, which needs no new field from funds.
The answer has the number, a fill counts only once its shard has answered that number, and a shard ignores a trip for any other.

**Cost.** Each partition logs about 25 bytes for each level fill of another's account that has such a limit, and holds those fills for the window. Each answer to a setting costs it about 4 bytes more.
Accounts with no limit cost one look-up for each level fill. A limit that was set before `upgrade finalize` [gets its number then](bugs/value-limit-from-before-the-upgrade-had-no-stand-in.md).

## Expiry

Only the shard and the absent partition know when an order is due, and neither a shard nor the order log has a clock. So while the order log counts any partition as away, the first that is present
sends every live shard a record of two bytes every 5 to 10 ms, at which it ends up to 1,024 orders that are due. A shard with none due writes nothing.

To have shards announce their next deadline would save those batches, but would cost a record whenever the earliest changes, also with no absence.

**Cost.** Up to 200 small batches a second during an absence. An expiry in its first second is late, as it is in a failover.
