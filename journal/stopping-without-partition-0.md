# Stopping the venue without partition 0

**Decision: a *stopgap*.** While partition 0 is away, any other takes a halt, a freeze or a revocation, and the order log gives it to all. They obey it within the venue's present version. Partition 0 decides it, as any action, when it is back.

## The problem

Only partition 0 decides operators' actions. Until 0.7.0 its absence stopped all matching, so that did no harm. Since then the others trade on, and [nobody could stop them](bugs/nobody-could-halt-without-partition-0.md).

What is needed is less than a second decider. An action that only stops something can be repeated, needs nothing that an older configuration lacks, and is safe to obey early. Lifting it can wait.

## The options

| Option | Verdict |
|---|---|
| The order log decides the venue | It would remove the dependence, and every version, announcement, restore and promotion assumes partition 0. The order log's outage would then stop operators, which today it does not |
| Another partition takes over the deciding | Two authors of one version number, unless partition 0 is fenced first. Its last versions may be committed and known to nobody |
| The command stops each partition by itself, and is repeated when partition 0 is back | Nothing holds if the operator has gone home, and a partition that was away too never hears |
| Each logs it in the ledger, where partition 0 finds it, as with a reversal's votes | No new record in the order log. But a partition that returns reads its whole backlog of results first, which can take minutes, and trades meanwhile. It also needs settlement |
| **Through the order log** | Chosen. It is the one place where a stop can be put ahead of a returning partition's orders, and its receipts already tell a partition [what it has missed](absent-timers.md) |

## How it holds

- **In the venue.** A stopgap changes the listing, keys or freezes themselves, and is listed beside them. So admission, the cancelling of a frozen account's orders, snapshots and the gateways' closing of connections all work unchanged.
  Whoever takes a later version applies its pending stopgaps again, until that version says that partition 0 has decided them. A separate table in funds was the first plan, and would have left a revoked key's streams open.
- **It ends by number.** Dropping a stopgap once a version shows its effect goes wrong, since a partition may skip the version between a halt and an opening. The numbers are the order log's stamps, and not a count, which a restore could take back.
- **At a return.** A new leader takes no request until it has a receipt and the latest version. A leader that was only cut off has accepted orders already, so the order log marks those that a stopgap may concern, and they end as `stale`.
  At first the mark named only accounts, so a halt of one pair also ended the same account's order on another. The simulator found that, and the mark now names pairs too.
- **Once.** It carries the action's id, so partition 0 does not repeat one that it has decided and that still holds. One that has been lifted since is [made again](bugs/stopgap-did-not-hold.md), since it has been confirmed again. The order log drops a proposal that comes when partition 0 is present. That also keeps a firm from passing its pace of freezes.
- **Against late lifts.** An `open` may have waited out the absence in a socket. Partition 0 puts off any action that was sent under a version from before the stopgap, so only a client that is still there repeats it.

A halt and a revocation now also return without any other absent partition, which takes the latest version before any request.

## What it does not do

- The order log tells the shards of a halt, but the ledger hears of a stopgap only from partition 0. So market data and notices lag, and `operations` has the time of the return. The order log has the true time.
- A leader of partition 0 that is cut from the operator's gateway and the order log, and from nothing else, can apply a withdrawal until it notices, which takes two failure timeouts. It confirms that only once the cut has healed.
- If partition 0 had committed a change of a pair that the order log lacked, the shard has that pair's earlier state again from that batch until partition 0 decides the halt.
- If two operators revoke each other, both keys are out until partition 0 is back, and it then keeps the last one.
- It needs the rules of 0.8.

## Transfers

A transfer's reference is unique across the venue: other rows under a used one are refused before any money moves. Partition 0 sees every batch first, and that is all that it is needed for.

| Option | Why it fails |
|---|---|
| Skip partition 0 while it is away | A reference that partition 0 has used is used again for other rows. Both move money, and custody, which pays by reference, cannot tell them apart |
| A home partition for each reference, by its hash | Any partition's absence then stops a share of everybody's transfers, which is worse than one partition's stopping all |
| Tell every partition that runs of each reference | Two partitions can be away in turn, and then each knows references that the other does not |
| Look the reference up in the ledger | The ledger lacks a batch whose rows all failed, and one that partition 0 has committed and the order log has not taken. That one moves money at the return, and nothing can stop it, since transfers always apply |
| The order log keeps the references | It works, since a partition would move no money before the order log had granted the reference. But partition 0 must then wait for the grant too, so every transfer takes two more commits, and the order log needs funds' table of batches, with its retirement to the ledger |

So the last is the only one that keeps the promise, and it is not built. Transfers still wait for partition 0.
