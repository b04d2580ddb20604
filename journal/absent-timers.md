# Who knows that a timer has fired

**Decision: the order log names each timer that it fires, and remembers it until the partition has fired it too.** Until then it marks the account's requests, and the shards end them as `stale`.
A partition answers no call about a timer before the order log has that call's batch.

## The problem

With several partitions, two groups can fire a timer: its partition, and the order log while that partition is away. In 0.7.0 the order log told the partition only how long it had been away, and the partition then fired
every timer of up to that length. Model testers showed four wrong answers on real processes: [an order traded after the firing](bugs/order-outlives-an-absent-partitions-timer.md), and
[timers fired late, at once, or after their stop](bugs/absent-partitions-timer-fires-at-the-wrong-time.md).

They have one cause. The partition decides by its own log, the order log decides by the part of that log which it has ordered, and each took its own view for the other's. A batch can lie between the two for any time:
in the testers' runs, from 30 ms to 9 s. Only the order log sees both the firing and the batch, so only there can one be put before the other.

## Orders in flight

| Option | Verdict |
|---|---|
| A new leader takes no request before its first receipt | Kept, but it cannot be the fix. A leader whose followers are paused, or that is cut from the order log, accepted the order before the timer fired |
| A lease: a leader accepts guarded orders only soon after a receipt | The batch may still commit, or be ordered, after the lease has run out. It would also stop trading at every hiccup of the receipts |
| Mark the partition's whole batches late until it has heard | No new format. But every account of the partition would lose its fresh orders for another's timer |
| Hold such a batch back until it is a second old, and so late by the old rule | No new format either. It makes each return up to a second slower, and also ends the other accounts' orders |
| The shards remember which accounts are barred | State in 40 shards, and a look-up for every order |
| **The order log marks the slice with the accounts** | Chosen. It decodes a partition's slices only while that partition has firings to hear of, which is for a few batches. A shard tests one empty list |

The wait of the first option remains, so that the usual case, a partition that was killed, gives the refusal `timer_fired`, and not an acknowledgement and then `stale`.
Only a leader whose log has been silent for half a second waits. It waits for one round trip, and at most 2 s, so an ordinary failover is no slower. [Stopgaps](stopping-without-partition-0.md) use the same wait.

## Which timers have fired

| Option | Verdict |
|---|---|
| The partition works it out from the absence's length | As released. It goes wrong for every start, stop or change that was not ordered by then |
| It keeps each timer's earlier timeout, and the stamp of the change | Needs a new table in funds, and still fails after two changes, or an absence in two parts |
| **The order log names them** | Chosen. 1,024 go in a receipt, and the partition acknowledges each in its log, so a new leader of either group goes on where the last one was |

A named timer fires even if the partition has stopped it since, because that stop has had no answer yet. A partition that divides before it has heard leaves the names to both halves.

## Answers

A renewal cannot be confirmed from the partition's state alone, since a leader that is cut from the order log cannot tell that from the order log's outage. So every call waits for a receipt that covers its batch and names no firing.
Before, only starts waited. The order log counts silence from the last batch that it ordered, so a confirmed renewal is worth its whole timeout on both sides.

The timer stands still while a renewal waits, since a client over HTTP sends the next only after the answer. At first it stood still without limit. Then a client that died during an outage of the order log kept its orders
for a whole timeout after the outage, where they used to be cancelled ahead of everything else. Now a call is refused as `results_pending` after 500 ms, which the library repeats by itself, so only a living client holds its timer.

## How long it has been

The length of a silence was in the leader's memory. The first entry of an absence now has the time, by the order log's stamps, at which it began, and a new leader measures from there by the stamps of the batches that it orders.
It so fires a timer that came due during its own election ahead of the first batch that could trade with its orders.
The partition's own last stamp would have needed no new record, but a partition whose clock is behind would have had its timers fired early. Logging the length every 250 ms would have lost each election's time.

A change of leader within the first second still starts the count again, since nothing has been logged by then. Counting that too would fire every timer of whichever partition is last to elect after a cold start.

## Costs

- With several partitions, a renewal or a stop takes a second commit, as a read does. While the order log has no leader they are not confirmed.
- The names, the marks and the time are new records, so they begin with `upgrade finalize`. The waits and the earlier fence do not.
- A venue of one partition has none of this.
