# Healing a funds group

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

The simulator's spares offer no machine, so healing is tested only on real processes, by `HealingTest`. Commit `6e830f02` has a drill for it, of which 120 seeds passed.

## Two members are lost

This is in commit `6e830f02`, and [was left out of the product](unreleased-work.md).

This needed a restore, which cancels every order and revokes every key, even if the third member had lost nothing. My first guess was that a leader which never restarted knows that it has everything.
It does not: the other two may have elected one of themselves, and committed, before they were lost. From inside the group that looks the same.

| Option | Covers | Why not, or why |
|---|---|---|
| Go on if the survivor was in every quorum | One of the two was already out, or in maintenance with the survivor as keeper | Kept, but two that go together are never that |
| Trust that both connections closed at once | A surviving leader | A cut closes them too |
| The operator accepts an empty list from `force-recover` | Any | The list is made from logs. An acknowledgement that no shard saw is in none |
| Ask every process how far it has been told | Any survivor, while the other processes have kept running | Chosen |

A commit has an effect only through a gateway's replies, a stream or an announced venue. So each process keeps a high-water mark of each member. Streams already carry their tips, and replies now carry one position for each batch and gateway, about 7 bytes. Its cost was not timed.
A process that restarts forgets its marks. But whatever committed before is in one of any two recovered members' logs, so their ends, which they give when a link opens, stand in. No clocks are compared, and the survivor may itself have restarted.

It does not cover a host that is lost with a gateway or a twin on it, since that process may have told a client more. Nor a standby, which is not asked.

**The model** agreed at once, and fails without the terms (57,920 states) or with one member's end in place of two (120,439). One rule has no counterexample in the sizes that I searched: the roll call
waits until both new members have asked the survivor, since it takes entries from a lost leader's connection until then (`ROLL_CALL_BEFORE_FENCE`). I kept it by reasoning.

**The simulator** loses two disks under load, with the survivor cut off, restarted or given an old disk, and the other processes paused, cut off or restarted. Of 460 seeds, 295 went on, the rest stayed down until the disks were put back, and none broke a promise.
On real processes the two recovered 1.5 s after their start. At 10,000 requests a second on a crowded host, two members were killed and wiped twice, with a follower and then the leader surviving.
The venue went on both times, after at most 12 s, with no refusal and no violation in 701,568 requests.
