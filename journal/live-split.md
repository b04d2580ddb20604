# Adding a partition without a stop

[The first `partition add`](changing-a-cluster.md#adding-a-partition) paused the venue, wrote the new members' data from a tool, and restarted
every process so that lanes would learn of their new input. Under load everything was refused for 27 s. The aim was at most 2 s, for the
accounts that move only.

| Option | Pause | Why not |
|---|---|---|
| The new partition takes only unused account numbers | None | Relieves no load that exists, which is the reason to add one |
| Start it empty, and move accounts through its log in small groups | Milliseconds for each group | Each of a dozen tables needs an export and an import. Sessions, receipts and batches of transfers are not by account. The rule that places an account becomes a table |
| Keep the copy by a tool, and only drop the restart | Seconds | The snapshot, 780 MiB for 2 million accounts, is written and shipped inside the pause |
| **The new members follow the old log, and fork it** | An election | |

Only the last was built; the others' pauses are estimates. The new log *is* the old one up to the fork, position for position, so the
members' snapshots are ordinary ones, taken whenever they like, and a crash at any point is an ordinary restart.

## Four things that had to be decided

**How a lane learns of a new input.** From the venue, a twin with an old disk could replay past the new partition's first batch without
it, and write other bytes. So the fork is marked in each lane's own slice.

**Who waits for the election.** A merge cannot pass a stamp until every input has, so everybody would. The new partition therefore
gives up the first half second of stamps, and lanes know that from the mark. That half second is the pause. Starting to serve at once,
with those stamps, would have pulled every partition's time ahead and ended orders early.

**Whether to drain.** The first plan was to stop the moving accounts and wait for their results. That never ends while a shard is down,
and does not help with `unsettled`, since their resting orders go on trading. Both halves have the same counts of what is in flight in each
lane, and a lane keeps its order. So each counts the next so many requests and trades as its own, whoever has the account. The check that
funds and settlement moved the same amounts stays exact.

**When clients hear.** At first with the fork. But a client cannot offer a request for a partition to which it is not attached, so one
sender would have held all its accounts back, and no new client would have become ready. Now the listing changes only when the new
leader serves. In between the old partition refuses the accounts that moved, and whatever would need the client to ask both.

## Traps

- A shard cuts entries down for each partition by who owns an account. Around a split the two sides disagree on that, and the shard
  caches what it has cut. A consumer now says how many partitions it knows, and gets whole entries unless the shard agrees.
- The new partition needs the shards' logs from the old one's cursor. A shard that had not heard of it would trim by the old one's next
  pin. Pins therefore change their name with the count of partitions.
- No restarted member vouches for itself, so a group's first election needed all three. One member lost at the fork would have stopped
  the venue. The venue names the lives of the three processes that were copying, and those skip recovery.
- Dropping the other half's orders in the fork's entry, as before, scans the whole table on the leader's thread. It is now a sweep.

## What the simulator missed

460 seeds with growth passed at the first try. On real processes the first command took 37 s and the second never ended. A log that starts
from a peer's snapshot begins with a hole, which its peers fill or declare trimmed, and these three had only the same hole. The simulator's
segments are so small that it was trimmed away within a second. `GrowthTest` now runs with the usual sizes.

A second bug took about 1,400 seeds, and a change of timing. A partition adopts only the latest venue, so one that had just been added
could go from its own fork straight to its split, and never see the stage between. The mark was written when a partition *began* to be
dividing, so this one wrote none: it gave up the accounts, and no lane was told. The mark now follows the count of partitions, and a new
member stops if its state is divided at an entry without one. The command's start of three processes makes so short a gap unlikely,
but a partition that is cut off or leaderless for that long would have met it.

## On one host

One run with 2 million accounts at 60,000 requests a second, on a busy host: the command took 24 s, the accounts that moved were refused
for 550 ms and waited at most 644 ms for a result, and the others were never refused and waited at most 104 ms.

## On separate machines

Thirteen noisy machines of one core, with TLS, 200,000 accounts and 15,000 requests a second: refusals for under 0.9 s, and no violation.
Ten seconds earlier all accounts waited 0.8 s, for an election. The guess was that serving the snapshot had cost the leader its lead, and
snapshots now come from followers only. But the notes put the election a second *before* the fetch, when the new members connected, and
that leader had been called starved four times in the half minute before. So the cause is not shown.
