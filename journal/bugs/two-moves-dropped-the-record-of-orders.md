# Two moves of a shard dropped its record of orders

**Found by** reading, and then by a model tester on real processes.

**How it showed.** With an archive on each host, both twins were moved, and `ready-to-stop` let both old hosts go. `orders --closed` went from 200 rows to none, and `audit` passed.

**Cause.** A twin counted as whole whatever its archive held, so a retired twin deleted itself, and stopped serving its record, before that had been copied.

**Fix.** A shard's archive counts as a funds member's does. That alone was not enough:

- A new twin may settle where its record starts before it has heard of a retired one. It now asks each that offers itself (`RetiredRecords`), and goes back for what is older.
- A hole from before a copy's time was never asked for again, so a new peer kept it from being whole until the next pass.
- `audit` waits while a twin is still copying.

Placement still goes by the log alone. It deletes nothing, and a shard with one twin must not wait for an archive.

**Tests.** `ShardArchivingTest`.

**Cost.** `ready-to-stop` and `process remove` of a matching process wait for the other twins' archives, and refuse while those are full or away.

**Left.** If every old host is lost before a new twin has copied anything, and that twin restarts, its record just starts later. Reads say what they lack, but there is no alarm.
