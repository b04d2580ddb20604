# The active version

## The problem

No release so far could be rolled, or taken back. Reading 0.5.0 showed three causes. Links demanded equal versions. A funds leader began its release's rules as soon as it led.
And a new process wrote snapshots, and a `cluster.toml`, that the old one refused.

## Options

| Where the active version lives | For | Against |
|---|---|---|
| In each partition's log alone, as the rules did | Nothing new | One command for each partition, and a gateway never learns it |
| In `cluster.toml` | Needs no log | Hosts can disagree, and a replay cannot know when it changed |
| **In the venue** | Partition 0 decides it once, and every process, backup and new partition already gets the venue | The rules begin a batch after the venue changes |

These were judged by reading. A venue with no such field has the rules of 0.6, so the step from earlier releases is still taken by the first leader, and their stored venues keep their bytes.

## How it works

- `upgrade finalize` asks every process for its release, and then logs one operation. The question is advice, and safety does not rest on it: a process that is taken back a moment later stops.
- A leader begins the venue's rulebook in the first turn that starts with an empty batch, since the mark must be first in each slice.
  Doing that within the seal was rejected: a snapshot taken at that position would hold rules that the log had not begun.
- A feature is judged by the rules that its partition has *begun*, not by the venue. `OrderField` and `Operation.since` name their rulebook.
- A snapshot leaves out the tables of rules that have not begun, and checks that they are empty. So twins of two releases write the same one.
- Each end of a link names a range, from the active version to its release's last, under the handshake's signature. It writes the first and reads all, so the link opens if the ranges overlap.
  Picking the highest common version for each link was rejected: most messages carry log entries, which have the active format whatever the link could do.
- An old process is stopped by whichever comes first: `cluster.toml`, which each process raises as it hears of the activation, a saved venue or snapshot, the log, or a link.

## The trial

A copy of the tree was patched into a release 0.7, with two fields of an order, a rule, and a table in the shards. The cluster had 14 processes, 2 partitions and 2 shards, and took snapshots every 2 s.
400 orders were sent after each step. Nothing was sent *during* a step, and no process was killed in one.

| Step | Result |
|---|---|
| All old | The new fields are `unsupported` |
| Three processes new | `finalize` names the others. The old release's audit passes |
| All new | The fields are `not_active`. `cluster.toml` keeps its version |
| All old again | All are live, and the audit passes |
| All new, finalized | The fields come back in the reports. An old client gets the same reports without them. The audit passes |
| An old funds member, shard process and gateway are started, also with a cluster file from before | Each stops with a message that names the versions, and no byte of its data changes |

**The first run failed.** The transfer lane's machine has no `Rules`, and for such a machine a snapshot held every table. The old release could not load it, so there was no way back.
The guess had been that to save too much is the safe side. Such a machine now saves only what 0.6 has, and stops if it has used more.

Reading for this also showed that a new leader treated *every* upgrade as one from 0.4.0, whose receipts lack the order of copies, and held back resent requests for it. It now does so only for those rules.

## Left open

- Nothing stops a later release from writing a new message, call or client record before it is active. Only orders' fields, operations and tables are checked by the frame. Each new one must ask `Rules`.
- The FIX session store and the archive's files have versions of their own, which do not follow the active one yet.
- A standby's processes are not among those that `finalize` asks.
