# Changing and rescuing a running cluster

## Where new addresses live

A process had to be in every cluster file before any other could dial it. Re-reading the file would need it on every host before a
placement may name the process, and one stale host would crash on that placement. So additions and new addresses are in the funds
log, over the file. The file stays the truth for a process's own ports and for the funds partitions.

A replaced machine that came back would have been a second candidate under one name, and two leaders could then have won one
term. It now does not stand once it sees another address for its name, and stops.

## Moving a twin

Replacing a dead twin swaps one name for another, which leaves one live copy until the new one is whole. A planned move adds a
third copy first. The leader ends the move, not the command, so an interrupted command leaves nothing half done.

## Setting a shard aside

| Option | Cost |
|---|---|
| Settlement's merge skips the lane from a position | Late results carry old stamps, so the ledger's order, its watermark and the audit each need a special case. The shard pins the funds log until disks fill |
| The shard keeps its input in its state, and outputs it all under the stamp that brings it back | One check for each batch. Nothing downstream changes |

The second was built. The stamp from which it holds is decided after the fact, so the venue keeps every such stamp for replays.
The end is a record in the shard's own input, so both twins resume at the same batch.

A broken invariant stops a process, but in the small layout that takes 27 shards' twins down, twice, and stops the third of the
venue that those two processes share. A shard that throws is now halted alone. If its twin gets further, the process still stops.

Wrong guess: that a balance read could pass a shard that is set aside, since no fill can have been told. In 27 of 400 simulated
runs the checker then saw reads, and `insufficient_funds`, that ignored an accepted cancel. They now wait, and end as
`results_pending`. With several partitions that needed the count of answers as well as the watermark.

## Backup

Every funds entry up to one stamp is a closed set: a result is fed back only in a batch later than its cause, in every partition.
So a backup takes snapshots of any age, then has each partition pass the latest of their stamps, and copies up to that. The other
logs are needed only up to their own snapshots.

## Forced recovery

Rolling every process back in place would need a second way to cut logs, on every host, and destroys the evidence. Writing the
surviving history as a backup reuses the restore, and only reads.

An idle service used to snapshot twice within four minutes, after which no snapshot was older than the lost entries. Time alone
now makes no snapshot due while a partition has no leader.

## Adding a partition

| Option | Cost |
|---|---|
| The new partition takes only account numbers not yet used | Relieves no existing load |
| Rehash all accounts | Every table of per-account state needs its own export, and nearly every account moves |
| Copy one partition's state, and give each copy half of its accounts | Unused balance rows stay in both |

The third was built. Lanes learn of the new input by a restart inside a logged pause, which avoids a merge whose inputs change
while it runs. The split and the end of the pause are two entries, since a half that had not yet adopted the split would apply a
fill to the wrong accounts.

Rows of a batch of transfers were numbered within their partition, so a split renumbered them. The first answer was to make every
earlier batch a mismatch, which is safe but invites a second deposit under a new id. Rows are now numbered within the partition
that the venue began with, and each half turns down the other's. FIX tapes are placed the same way.

## Bugs found on the way

A funds snapshot of an unknown format version counted as damaged, and was deleted. It now stops the process.

Another showed only with 2 million accounts, where the new partition was slow to start: its first election came after clients had
reconnected and before the split, and the gateway's `Reattach` for a partition that they did not know stopped them.
