# Old logs and snapshots passed in a restored venue's data folder

Found by a model tester that had not written the code, in the fix for [a disk from before a restore](disk-from-before-a-restore.md).

**How it showed.** A matching process started with `log/` and `snapshots/` from before a restore, as from a disk of their own. It fed others the undone
history, which ended funds members. By reading, a funds member's old files passed too, if 0.4.0 had made the restore or the old cluster had run on past it.
The same fix had also made a bug: a restored member whose log was damaged before its first snapshot replayed only up to the damage, found the old history there, and stayed down.

**Cause.** One mark at the top of the folder vouched for files that can be moved without it. Where it was doubted, the history was inferred from a replay and from clocks.

**Fix.** Three unused bytes of each file's preamble now hold a tag of its history (`HistoryTags`, `DataFolder`). `restore` tags what it copies, so a venue that it made
needs no replay and no inquiry: a file without the tag is refused. Other venues take the tag from the secret, and tag their files once `Provenance` has admitted them.

Two more holes in that inquiry, both found by reading, are closed. Two members from before a restore no longer outvote a process with a later history: all wait, and say so, since only
the operator can tell that case from one disk of a trial restore. And a member whose `cluster.toml` lacked the others' new addresses asked at the old ones for ever, as a model tester then showed;
it now also tries those in its own data.

| Not chosen | Why |
|---|---|
| A mark in each service's folder | It vouches for files that are copied in beside it, and a folder that is made again while the process runs would lack it |
| The history's number as every venue's tag | A process with an empty disk would have to ask for it before it could write a file |

Left: on a venue that 0.4.0 restored, a twin's old files pass if they are already in place at the first start of 0.5.0. Nothing in them says which history they are of.
[A later fix](old-twin-files-pass-at-an-upgrade.md) has such files prove themselves.

**Tests.** `OtherHistoryTest`, `HistoryTagsTest`, `LostMemberTest` and `HistoryReportTest`. The last required that two members outvote a later history, and now requires that they do not.

**Cost.** The preamble's format. A start reads the first bytes of every file once more, and the first after an upgrade writes and syncs them. At that start, one disk from a trial restore
keeps the venue down until it is moved away.
