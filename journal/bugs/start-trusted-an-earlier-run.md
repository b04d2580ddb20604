# A start trusted what an earlier run had read

**Found by** two model testers, on real processes, with a few bytes damaged in an archive while its processes were down.

**How it showed.** Funds members trimmed a segment whose archived copy was damaged, and a restore then stopped at the gap. And in one run of four, `ready-to-stop` let the only sound copy of the ledger go, just after the other twin had started.

**Cause.** Two shortcuts rested on reads from before the start.

- Replicas with one folder skip what a note says has been read back. Only a start's first stretch ignored the note, and a short one left the note in place for the second.
- A start's first pass skips the files before a mark, and judges the record of requests by the sizes of its files. The replica then counted as verified.
  An [earlier fix](unreadable-archive-counted-as-whole.md) relied on the ledger's index meeting the damage first, which was a race.

**Fix.** At a start, a doubt or a failure, a replica notes where the archive ends, and takes nobody's word for anything before that.
A first pass that has skipped anything is followed at once by a full one, and the replica is not verified until that ends.

| For the second | |
|---|---|
| Read all in the first pass | Searches and consumers that need to know of holes would wait for hours, at every start |
| Wait for the index | It reads only the ledger, and need not read that once it is saved |
| A full second pass, always | A shared archive of a year takes 30 hours, and no other copy exists that could be lost |
| A full second pass, unless every other replica uses the same archive | Chosen. Each is asked to leave a sign there, as commands already do, so a copy cannot pass for the original |

Searches, and placing a twin elsewhere, still go by the first pass, since they delete nothing.

**Cost.** Where each host has its own archive, `ready-to-stop`, `process remove` and the deletion of a moved twin wait two hours a terabyte after the other replica's start. `restart` does not.
A member that starts reads back its own log's part of the archive, and does not share that work.

**Tests.** `FundsArchivingTest.afterAStartNothingIsTrimmedOnTheWordOfAnEarlierRun`, and the `afterAStart` tests there and in `ArchivingTest`. The planted bugs are `old-note-spares-a-read` and `verified-on-an-earlier-runs-word`.
