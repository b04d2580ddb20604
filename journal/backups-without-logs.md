# Backups that cost what the state does

**The problem.** A backup copied every log between its services' snapshots. After a settlement lag of 29 minutes at the peak that is a whole disk, and [both twins stopped](bugs/backups-filled-disks.md).
At 2 million requests a second one backup was 10 GB, and took most of its interval. The archive had nearly all of those bytes already.

A backup needs two kinds of log, and they got different answers.

## The funds logs, from the lanes' snapshots to the backup's stamp

| Option | |
|---|---|
| Copy them | As long as the slowest lane's lag, and the time that the backup takes |
| Name only positions, and wait until the archive reaches them | No bytes at all. But a bucket is 10 s behind, and a settlement host's own archive never gets a funds log |
| Leave what this archive has in whole files, and copy the rest | Chosen. With a shared archive the rest is under a segment and what is not yet archived |

The backup reads what it leaves, since it needs funds' cursors at the end anyway. That also proves the stretch, so a new backup is still the way past a gap.
A restore depended on the archive's funds log already, and pins for it existed. The pin now lies at the backup's start.
The manifest changes only if something is left, and only under the rules of 0.8.0, so the release before can restore all that is taken until `upgrade finalize`.

## The lanes' logs, from settlement's snapshot to their own

| Option | |
|---|---|
| Leave them to the record of orders | That record has no pins, expires by size, and does not exist with 0 days. Lowering a setting would have spoilt the last backups |
| Take older snapshots of the lanes | Twins keep two, and both are ahead of a long lag |
| Take no backup until the lag is short | Never ends while settlement stays a steady distance behind |
| Take the lanes' snapshots, and wait until settlement's has come near those | Chosen. It ends after one lag, and holds nothing meanwhile. The funds log since then is in the archive |

Nothing asks a service for a snapshot, so there is still no coordinated checkpoint. "Near" is a sixteenth of the disk budget, which a venue without a lag is always within.

## Room

Every backup writes through a disk that fails before the device's last bytes. Beside a process's data those are two reserves: the process counts its device as full at one, and archiving pauses at four.
A backup must still fit after that pause, since with 0 days it is what lets the archive shrink.

## What is left

- Logs are still held while snapshots and the short stretches are copied. The hold ends before an upload, and gives way to a filling budget or device.
- Where each host has its own archive, the funds logs are copied as before. After a long wait they may not fit, and the backup then fails and is taken again.
- A backup for a bucket is still written to the local disk first, so it needs room for the state there.
- It copies the ledger that is not yet archived, which grows while the archive fails. Only the limit on its room bounds that.
