# The old bugs' scripts, run again

**The problem.** Testers have left 322 scripts, each of which stages one bug on real processes: 282 for bugs that earlier releases fixed, and 40 for those that this release set out to fix.
The order log and the payout log replaced much of the code that they go through, and they had never all run since.

**Result.** All ran, on three builds from `8230a2841` to `f726a23e9`, on a crowded host. 321 are right. One shows a known issue: while a partition is down, four of eight new FIX sessions cannot log on.

18 scripts needed a change, with checks as strict as before:

| Why | Change |
|---|---|
| Notices and marks are gone | The script names a witness and runs `venue rebook`, and still checks that nothing is paid twice |
| A deposed leader [undoes its batches](undo.md), and no longer reloads its state | Its memory is measured after each of 24 depositions: 766 to 817 MiB, of 1,536 allowed |
| A starting gateway answers 503 | The script tries again |
| A helper's path | Corrected |
| **Five passed without staging their case** | Three sent HTTP with no `Host`, and got only 400s. One took any message of `init` for its warning, and one failed early on a port that the order log now has. Repaired, all five are right |

Those five were found by reading what the scripts printed, and not by their exit codes. Others of the kind may remain.

## Checked by hand

| What | How | Result |
|---|---|---|
| Custody pays once | A drill, a restore beside the running venue, one from a copy of the archive, and a forced promotion, by the runbooks. Throughout, a bank sent each withdrawal to every venue that ran, and `examples/custody.py` read them all | 1,559 confirmed, and each was paid and booked once, 560 of them by `venue rebook`. [One step failed in a drill](bugs/drill-failed-at-rebook.md) |
| Stray files | 996 copies with names such as `.bak` and `Copy of`, in every folder of a venue, its archive and its witness | Starting, trading, paying, the audit, a backup and two restores all work |
| The console | Chromium at 1280 px, with 19-digit ids, a stopped standby and an outage of funds | Right |
| Order files with `oco`, trailing stops and icebergs | 66 forms of one file, as people and spreadsheets save it | None is misread, and each refusal names its cause. Separately, `trailing_bps` was offered only `trail` as its right name, and now `trail_bps` too |
