# Mending the payout log

**The problem.** [A restore claimed in the place of a lost record](bugs/restore-claims-in-a-hole-of-the-payout-log.md). Refusing the claim is safe, but then the loss shows only in a disaster, when the venue that could mend it is gone.

## Finding a hole

| Option | Verdict |
|---|---|
| Look for the next two or three numbers | Any longer hole passes |
| A file that names the log's end | A second write for each record, which cannot be atomic with the first, and can be lost too |
| List everything, at each errand | A bucket lists a thousand names a request, so a year at one record a second takes 31,000 requests |
| **List the cursor's folder and the next. List the folders too at a leader's first read, and before a claim or a move** | Chosen. With a delimiter, the list of folders takes one request for each million records |

A routine append thus sees past a hole of at least a thousand records, and it follows a look at the end that is seconds old. A listing is not atomic, so a later record counts only if the missing one is still absent from a second listing.

## Where the copies come from

| Option | Verdict |
|---|---|
| The funds log, which has every record whole | It is trimmed within minutes at the peak, and nothing says where in the archive a record lies |
| A mirror on each member's disk | Another writer outside the disk budget, and a new member has none |
| What the leader still has in memory | Lost at each restart |
| **A ring of 16 MiB in the replicated state** | Chosen. Snapshots, standbys, undo and new members come for free. It holds about 100,000 single withdrawals, or a million rows of files |

Only the records since a backup matter to its restore, and backups are ten minutes apart. For an older hole the leader's notes ask for a new backup.

**Mending must not make a second witness.** With copies at hand, a venue could rebuild its log on a bare mount point or in an older copy, and both would then grant claims. So it mends only where it finds the record that it last read, or the next.
That is why a lost *last* record is not put back.

A move is the last record of its place, and a tester showed that losing it let a restore claim there. It is now stored under a second name too. A record behind it would have made an ordinary hole, but that number is needed if the log moves straight back.

Each second the leader looks for gaps in the newest folder and in one older folder, and compares the contents of 64 records, or in a bucket of one. The check rides on the errand that is due anyway, after its append.

## What the simulator and the model show

The story of rivals loses up to 40 records, and keeps the old venue from the witness while two restores try to claim. `payouts.pml` with `FILLS_HOLES` pays the coin twice, and with `HOLES` it does not.
