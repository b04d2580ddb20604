# The testers of 0.8.0

All are models that wrote none of the code, and worked on real processes. Commit `f0eebfd53` has their scripts, recorders and reports, with what held and their leads. It is in this history, and in no tree of it.

| Folder | Ground | Finds | Still open |
|---|---|---|---|
| `core` | 0.7.0: relisting among faults, promotions, the order log's links, and a record against the promises | 4 | |
| `clients` | 0.7.0: the library, and sessions beside an absent partition | 8 | |
| `operator` | 0.7.0: reruns, restores of restores, and the standby's commands | 4 | One case of `standby losses` |
| `payouts` | The fixes to payouts, and to a standby's trimming | 6 | |
| `trading` | The fixes to expiry, timers, and stops without partition 0 | 3 | |
| `lasting` | The fixes to backups and indexes | 3 | Closed orders that rested for long |

Twelve of the 28 finds were in the fixes, or in what those had missed. The fixes that followed those finds have had no tester of their own. Nor have the console, the refusals on full disks, and the sessions beside an absent partition.

`trading/promise-check/judge.py` knows this release's order of reports for a firm's self-trade, without which the judge stops following the book. It has yet to learn two things: an order may end as `stale` within a second once its timer has fired, and a client that resumes inside a gap is told of an empty one.
`adapted` has the scripts that had to follow a changed message or step.

## The changes for speed and overload

One more model tested these for 50 minutes. Commit `75bfe5d31` has its scripts in `finds/speed`, with the promise check's newest copy, and the scripts that timed the changes.

| Find | New since 0.7.0 | Now |
|---|---|---|
| Two well-formed frames from a key that was held stopped the funds leader | Yes | Fixed. It was a race, so the three reruns that passed prove little; a unit test forces it |
| A FIX cancel for a healthy partition was never read, once the session's store had been slow and then went away | Yes | Fixed |
| A second ResendRequest is merged into the first, and QuickFIX then waits for its heartbeat timeout | No | Open, with a case |

| What held, at `3adc97977` unless another is named | |
|---|---|
| The promise check | 30,063 requests and 12 faults |
| Its own checker, with every API overloaded among faults | 2.2 million requests, and 8.4 million across `upgrade finalize`. At `f8007ab8f`, 4.8 million with mixed releases |
| Stock QuickFIX's validation, resends included | 3.2 million messages |
| Power cuts, at `f8007ab8f` | Eight |

It changed two checks after they had failed, and nobody has read those changes. The judge now knows `wrong_type` for the replace of a triggered `oco`, and its own checker lets `send` try a refused order again.
Three things were left unjudged:

- At `f8007ab8f` the promise check raised one alarm about a cancel after a fence. By its `pair_seq`, the cancel had been accepted before.
- At `6cea28cb2` an accepted `ioc` by HTTP had no trade. Its partition was away, so it was probably `stale`, but the record did not say.
- A promise check through an upgrade from 0.7.0 failed early, apparently since the judge no longer knows that release's order of reports for a self-trade.

It did not reach log quotas, large crowds, TLS, slow disks, or a gateway that sends WebSockets elsewhere. Nor did it try the fixes to `force-recover`, reruns and limits by value.
