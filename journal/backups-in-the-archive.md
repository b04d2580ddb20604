# Backups that do not grow with age, and rebuilding a shard

**The problem.** Up to 0.5.0 a backup was taken by hand and held the whole ledger. A restore read all of that and copied it, and settlement read it again at each start before it counted as whole.
A year at the peak rate is 14.6 TB, which at two hours a terabyte is 29 hours a start. And if both twins of one shard were lost, the only way out was to restore the whole venue.

## Where the ledger goes

| Option | Time | |
|---|---|---|
| Copy it, as before | By its bytes | Kept for `backup --to`, whose users were promised a backup that stands alone |
| Hard links to the archive's files | By its files, 900,000 a year | Not across devices, nor in a bucket. Expiry also truncates a file before it deletes it |
| Leave it in the archive, and put the backup there too | Constant, but for one listing | Chosen |

The manifest names no segments. It has the cursor at which its own part of the ledger begins, and that checksum covers all before it.

## Who takes it

A server has no operator's key, and a bucket should hold none. So these backups have no keys, a restore makes new ones, and funds is told over the cluster's own links.
They are taken by a thread in the processes that hold settlement, since trading never waits for those, and since their archive is the one that has the ledger. The thread runs the command's own code.
So the simulator does not run it, nor a restore or a rebuild; only tests on real processes do.

Ten minutes at 300,000 requests a second are 4.5 GB of funds log, which a restore replays and which fits a member's disk budget. An hour would not.

## What a restored venue inherits

| Option | Restore | If the old archive is deleted |
|---|---|---|
| Copy it all in `restore` | Grows with age | Nothing is lost |
| Point at the old archive for good | Constant | The ledger is lost. On one host, the old archive lies in the old cluster's folder |
| Copy the latest 256 MiB, read the rest where it is, and copy that in the background | Constant | Nothing is lost once the copy is done, which for a small venue is at once |

The first was built to mend [a lost record](bugs/restore-drops-the-record-of-orders.md), and is at `c91add68`. The third took its place. It is one `Disk`, so no reader of the archive knows of it.
Until it has copied the ledger, a venue takes no backup, since that would rest on two archives.

## A start

A mark says how far this copy has read its archive back. The first pass takes only a listing before that, and routine passes still read everything.
The cost: damage that an old segment suffered while the process was down is found by the routine pass, as it is while the process runs, and no longer before the twin counts as whole.
That was too high a price where each host has its own archive, and [no longer holds there](bugs/start-trusted-an-earlier-run.md).

## Rebuilding a shard

| Option | |
|---|---|
| The command replays the shard, and hands the twins a snapshot and a log | It needs the shard's memory, a second way to merge inputs, and a way to push a log |
| Funds always serves lanes from its archive | A new twin would replay 30 days where it now copies its peer's snapshot |
| The command offers the twins an old snapshot, and funds serves those lanes from its archive while the command runs | Chosen. The replay is that of any restart |

The snapshot must be old enough, and not only recent: the shard has to make again whatever settlement, funds and resuming clients may still ask for. So the latest backup is not always the one.
Funds proves that a snapshot is of this history before any twin is touched, by giving the entry after its cursor.

In the `small` layout two machines share 14 shards, so the command also takes no number, and then rebuilds them side by side.

`chaos lose-shard --rate 300000 --outage 10` ran three times at `0bfb2438`, on 32 cores from which the host took some time. From the loss until all 14 traded again took 10.8, 11.1 and 13.9 s, with no violation.
Five seconds of that are the twins' wait before they call it a dead end. The backup was under a minute old; one of ten minutes has more to replay.

The backup in those runs took 1.6 to 2.9 s. The p99 of results was 7, 21 and 25 ms meanwhile, against 10, 27 and 5 ms just after, so the host's noise hides what it costs.
