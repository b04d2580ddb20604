# The testers of 0.8.0

All are models that wrote none of the code, and worked on real processes. Commit `f0eebfd53` has their scripts, recorders and reports, with what held and their leads. It is in this history, and in no tree of it.

| Folder | Ground | Finds | Still open |
|---|---|---|---|
| `core` | 0.7.0: relisting among faults, promotions, the order log's links, and a record against the promises | 4 | |
| `clients` | 0.7.0: the library, and sessions beside an absent partition | 8 | |
| `operator` | 0.7.0: reruns, restores of restores, and the standby's commands | 4 | One case of `standby losses` |
| `payouts` | The fixes to payouts, and to a standby's trimming | 6 | A rerun after a restore by 0.7.0 |
| `trading` | The fixes to expiry, timers, and stops without partition 0 | 3 | A limit by value from before the upgrade |
| `lasting` | The fixes to backups and indexes | 3 | Closed orders that rested for long; a restore's choice of backup |

Twelve of the 28 finds were in the fixes, or in what those had missed. The fixes that followed those finds have had no tester of their own. Nor have the console, the refusals on full disks, and the sessions beside an absent partition.

`trading/promise-check/judge.py` knows this release's order of reports for a firm's self-trade, without which the judge stops following the book. It has yet to learn two things: an order may end as `stale` within a second once its timer has fired, and a client that resumes inside a gap is told of an empty one.
`adapted` has the scripts that had to follow a changed message or step.
