# Refusals filled disks that the quota did not see

**Found by** model testers, on real processes with small budgets and file systems, in three ways. Each took only clients that go on sending after `disk_full`.

| How it showed | Cause |
|---|---|
| The order log's members passed their budget, filled their devices together, and could not start again | The [quota](refusals-filled-the-disk.md) looked only at the leader's own disk. With several partitions that log is trimmed as soon as it is ordered, and stayed at 15% |
| On one shared disk, every process ended with `No space left on device`, 43 and 100 s after the first refusal | The device counted only for a process that held most of it, and among three members none can. A log that was short, because the archive on the same device had it, was not rationed either |
| With 4,000 clients the log grew by 150 KB a second, where the quota was 512 bytes | Most of a crowd waits for over 3 s, and sends its window again. Holds come too late, since each connection is read once before it is held. Past 32 MiB the leader decided its queue with no quota |

**Fix.** Every process reports its room with its health, and a leader takes the least of those that store its batches. The device counts whoever has filled it, but only while orders are refused: one member with a full disk is a sick machine, and must not slow the others.
Under a quota a full queue is no longer decided. The heavy connection that overflows it loses all that it has waiting, and all that follows, and its gateway closes it. To its session that is a broken connection, which every API already survives.

**Not taken.**

| | Why |
|---|---|
| The gateway refuses, and nothing is logged | It cannot know that no other gateway has forwarded the same request, and "refused" promises no effect. Clients of their own would still need the quota |
| Drop only the message that overflows | Funds takes any higher number as new, so later requests would overtake it |
| Stop reading the gateway's link, or close it | Every key's cancels and timers share that link |

**Cost.** A crowd that floods a nearly full venue is disconnected again and again, and its timers may fire for that. A gateway of 0.7.0 does not close the connection, whose client then leaves it as silent.

**Left.** Answering at all takes up to 50 MB a day. The last sixteenth of the default budget lasts three weeks, and the last quarter of the default reserve two days, or less where members share a device.

**Tests.** `RefusalRoomTest` in the simulator, `DiskUseTest`, `InboxTest.underAQuotaACrowdsConnectionsAreCutOffWholeAndNobodyElses`, and `ApiTest.aConnectionThatFundsCutsOffIsClosedAndItsClientGoesOn`.
