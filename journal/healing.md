# A spare takes a funds member's place

## The problem

Twins of a lost machine were placed again after a minute, but a funds member waited for an operator. Until then one more fault stopped trading.

## How a spare becomes a member

| Option | Why not, or why |
|---|---|
| The spare's process takes the member's name and role, at its own address | A lost host's twins go to that spare in the same second. Every other cluster file would list a spare that is down for good, and a supervisor would start it again under its old name |
| A fourth member that waits | Three members are built into the consensus and its model |
| The spare starts a second process on its machine, with the member's ports | Chosen. It is what `process replace` and `up` do, so the log, the old machine's refusal and the catching up were all there. Ports differ across a cluster, so they are free on any other host |

The leader moves the member with a `Relocation`, only once *out* has committed. The spare is told to start it only when the other survivor gives the same address.
Otherwise, in a partition other than the first, one survivor could go on with the old machine and the other with the new.

## Which spare

The first thought was any spare, since three members are better than two. That is wrong. With two members on one machine, an order can be acknowledged on that machine alone, and its loss then loses the order.
With only two members, the same loss stops trading and loses nothing. So a spare must be no closer to either survivor than the lost member was. A cluster on exactly three hosts therefore does not heal, and nor does a lost zone.

Funds admits only what its smallest member could hold, so a spare also needs about a member's heap, or four times the state.

On the spare's own machine nothing moves. The member is started only if its log is gone, since an operator who stopped it may be working on its files.

With the default settings, 5,000 accounts and 2,000 requests a second on one host, a member that was killed and wiped counted again after 68 s, with no refusal. Of that, 63 s is waiting.

## Not built

Two members lost, and a survivor that goes on alone. It can show that it has everything only if one of the two was already out, and it has not restarted since. That case still needs `force-recover`.

The simulator's spares offer no machine, so healing is tested only on real processes, by `HealingTest`.
