# Histories, and the archive of the funds log

## The problem

After a restore, a WebSocket with its old cursor got `ready` and then none of 115 fills, because the gateway waited for the log to reach
the cursor. Trade 1 of a pair existed twice, the second time by an account that had been frozen since the backup. Nothing told anyone
that the venue had gone back in time.

## What a history's number is

| Option | Why not, or why |
|---|---|
| Count the restores | One backup restored twice gives the same count twice |
| Skip trade numbers after a restore | How many were used cannot be known, and trade numbers may have no gaps |
| The time of the restore in microseconds, used as the log's next stamp too | One machine's wrong clock would move the venue's time, and 16 digits do not survive a spreadsheet |
| Seconds and five random digits, with the log's last stamp stored beside it | Chosen. Two restores collide only within one second, and then once in 100,000 |

No trade stores its history. The listing has the stamp at which each began, so a trade's time gives it, and logs, frames and the hot path
are unchanged. The cost is that an HTTP request which names no history cannot be told from a new one. A restore revokes keys and halts
the venue, so such a request is refused until an operator has kept its key and opened the venue.

## A cursor that is ahead

A gateway that is behind another sees the same thing as one whose log has been lost, so a timeout would end healthy clients during a pause.
`CursorHorizon` asks funds how far the shards have got, behind the barrier that already covers every report told. The client gets no `ready`
meanwhile, for up to two seconds.

## What to archive

| Option | Cost |
|---|---|
| All of the funds log, for good (`archive_funds_log=1`) | 25 bytes a request: 650 GB a day at the peak rate, on the device that acknowledgements wait for. It stores only sealed segments, so a restore after 20 orders would replay nothing |
| Hard links to sealed segments | No copy, but a linked file cannot be recycled, and writing its replacement in advance costs as much. No help if the disk is what was lost |
| A rolling window | Dropping its oldest part makes all the rest useless to the backup |
| What follows the last two backups, within a second of the commit | Chosen. Without a backup there is nothing to replay onto, so a benchmark's cluster writes nothing |

A backup tells the members through the log, so a member with a new disk knows it too. Members do not coordinate: committed bytes have the
same place in the same file on every member, so each writes what it finds missing. If the archive fails or its device is nearly
full, trading wins: the log is held up to half the disk budget, then trimmed, and an alert asks for a new backup.

The first version synced each 64 KiB, as the ledger's archive does. At 300,000 requests a second, acknowledgements' p99 went from 2.8 and 4.1 ms to 9.1 and
8.7 ms in the two runs after a backup, on a shared host. With a plain writer beside a 1 kHz syncer, p99.9 was 31 ms that way, 15 ms with a sync for each MiB, and
14 ms with no writer, so it now syncs each MiB. The comparison on the cluster was repeated, and drowned in the host's other work.

A forced recovery reads the archive too. Otherwise it would list as lost what the restore then brought back.

## A clean stop

Shard logs were synced only in a lull, and the last results could still be in memory at `down`. Cutting all three funds logs then left no
trace. Every process now syncs before it exits. The loss shows either in funds, which meets results of orders that it never had, or in a twin,
which holds more than its input explains and stays down. A twin whose snapshot was ahead of the funds log used to count as live.

## Tagging older files

A restore keeps the cluster's id, so the tag says which [history](../docs/runbooks.md#histories) a file of a data folder is of. It is a hash of `history` in `cluster.toml`,
which `restore` writes, or else of the cluster's secret, which every restore changes. Releases before 0.5.0 wrote zeros. An archive's files have the tag of `history`, or else zeros. The file `admitted` says that the whole folder has been tagged.

| A segment or snapshot lacks the tag, and | The process |
|---|---|
| `cluster.toml` names a history, or the folder is admitted | Stops, changing nothing. Only a venue that was never restored takes back files from before 0.5.0 |
| Neither, as after an upgrade | Finds the history of its data, for which a funds member loads its state once more. If that is the venue's it tags its files, and otherwise it stops |

A twin's files do not say their history. So where the venue has been restored, or that is not known, an untagged twin serves, archives and trims nothing until it has caught up with upstream
from those files alone. If it cannot, it stops or stays down, and says to move its data folder away.

The process takes the venue's history from a member of partition 0 that has been admitted. The first of those needs two members that agree, and no process with a later history.
