# A FIX session whose open orders fill its tape's room stays stuck

**Found** by a model tester that had not written the code, on running processes. Open.

**How it showed.** With a disk budget of 48 MiB, a session fell silent after 54,059 resting orders. Its Logons, and those of a new session of its key, then got no reply, also once HTTP had cancelled the orders, and after a restart.
With eight drop copies, 15,000 orders were enough for five of them.

**Cause.** A stall bounds a tape's messages, but not its table of orders. A tape shrinks only by a restatement, which is written beside the old one, and the cancels' reports come before it. Funds refuses all growth once the room is full, and drops only tapes that are out of use.

**Weighed, and not built.**

- Refusing orders while a restatement still fits would spare a lone trading session, but not a drop copy, whose orders come from elsewhere.
- Letting a block that shrinks its tape pass the ceiling is not enough, since the reports that empty the table must be stored first.
- Letting those pass as well would undo the bound that keeps tapes within the disk budget.

By reading, a tape goes with its key, or once it has been unused for a day and its room is needed.

**Cost.** None so far, as nothing has changed.

**Case.** `verify/known-issues/cases/fix-session-with-a-full-tape-stays-stuck.py`.
