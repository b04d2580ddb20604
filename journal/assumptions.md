# What the code assumes of others

The code of 0.2.0 was compared with Linux's manual pages and headers, the sources of the JDK's file system,
Netty's `ManualIoEventLoop` and the S3 library, zstd-jni's loader, and excerpts of S3's manual and of the FIX session test cases.
The JVM's flags, the rest of Netty and zstd, and the other FIX rules were judged from memory.

## Mismatches, now fixed

| Assumed | In fact | What it could do |
|---|---|---|
| `Files.exists` is false only for a missing file | It is false on any error of `access` | An archive that failed a lookup passed as missing, and a twin would write over the file. A restore would leave out a snapshot |
| Syncing a new folder saves its name | That takes a sync of its parent | A new cluster, backup or key could vanish whole in a power loss |
| `Files.walk` enters the folder that it is given | Not if that is a link | The folders of a backup made through a link were not all synced |
| A truncated S3 listing has at least one key | A page can be empty; only the token leads on | Every listing would fail from then on, and so would the archive |
| Of two conditional writes, the loser gets 412 | If they overlap it gets 409, and must try again | A false report of a failing archive |
| A resent FIX message whose number is answered can be skipped | It may be a gap fill, which covers later numbers too | A session stood still for 5 s after a failover |
| A second Logon is an error; no value holds the delimiter | One with `ResetSeqNumFlag` restarts the numbers; a data field holds any byte | A dropped session; bytes of a data field read as other fields |
| A plain order's unseen fills were at its limit | It may have taken better prices, or been replaced | A drop copy's `AvgPx` was wrong. It is now 0 where it is not known |

One caveat in the manual stood in for a fix: a move of settlement dropped the old twin before the new one had copied a
per-host archive. The move now waits.

## Read, and found to hold

- **Syncs.** `fdatasync` on any descriptor covers direct writes and the size. Each rename that matters follows a sync of the
  file and precedes one of the folder. A failed sync stops the process.
- **Direct writes** rewrite the last 4 KiB, acknowledged bytes included. That relies on a torn sector holding its old or its
  new bytes. They are mixed with buffered reads, which `open(2)` advises against; every read is checksummed, so a stale
  page can only look like damage.
- **The shredder** truncates only files that have lost their one name. A reader of such a segment checks afterwards that it is still listed.
- **Locks** are POSIX locks, which end when the process closes any descriptor of the file. No process probes its own.
- **`WriteQueue`.** A task takes all that was queued before it starts, and reports that end. `truncate` drains and syncs first.
- **`SessionRequests`.** Grouped requests keep no reference to the message, and the group is decided before any call, result or closed link.
- **`SocketThread`, `LoopChannel`.** Frames and tasks share one ordered queue, so a raised frame limit precedes the `Welcome`.
- **Netty** takes a wait of zero as endless, and the loop never passes it one.
- **`Linux`, `HeapWarmer`, `CoreKeeper`.** Call numbers and offsets are right, and a wrong guess of the heap's address changes no byte.

## Caveats that stood in for a fix

| Caveat | Now | Not chosen |
|---|---|---|
| A restore brought back keys that were revoked after the backup | It revokes every key that the operator does not name | Copying revocations from the old cluster, which may be what was lost; a list in the folder, which misses other hosts and the Java client |
| Funds' limits followed the leader's heap, so any smaller process could run out of memory | Each process reports its heap, and the smallest counts, also while it is away | Refusing to start with unequal heaps, which would stop a rolling change of them |
| With `/tmp` mounted `noexec`, zstd could not load, and a process stopped at its first snapshot | Another folder is tried, and with none the process does not start | A zstd in Java, which was not timed |
| A call on its way while a partition was added failed as `unknown_account`, and a listing could miss or repeat the accounts that moved | The call is refused, and sent again to the account's new partition. A listing waits, or fails if it had begun | |
| A revoked key could read balances through a gateway that had not heard | Funds takes that right away too | |

## Known, and left

- A [reversal](own-books.md) across partitions needs settlement and every partition concerned. While one is down it waits, with the money locked.
- A timer that fires stops only the orders in flight of the session that set it. An order that is late over HTTP cannot be told from a new one, and refusing all
  of a key's orders until the timer is set again would stop its other programs. `valid_until` closes the hole.
- After a restore, an HTTP retry with neither `history` nor `resent` is taken as new if the restore undid its first copy. That needs a key which the operator kept.
- A pair that 0.2.0 listed with [fees that overcharge](price-protection.md#fees-that-overcharge) keeps them until an operator acts, which is a step of the upgrade.
  Rounding down for it would change the terms that its traders were given, and every program's sums.

## What 0.4.0 added

The diff from 0.3.0 was compared with Linux's `kernel/exit.c`, `net/ipv4/tcp_cong.c` and excerpts of its scheduler and of BBR, and with Netty's `EpollChannelConfig`.
None of these was the running version. The JVM's flags and the collectors' names were judged from memory. The release uses zstd as before.

| Code | Assumes | Found |
|---|---|---|
| `ProcessEnds` | `PF_EXITING` is 4, and is set before memory is freed and sockets are closed | It holds. A wrong answer, as from a process id of another namespace, only drops links |
| `BackgroundThreads` | A `SCHED_BATCH` thread does not displace the thread that wakes it | It holds. A thread inherits its creator's policy, so a chore must start no thread that requests wait for |
| `CongestionControl` | Every user may choose Reno | By default. `tcp_allowed_congestion_control` can forbid it, and the error is ignored |
| `CongestionControl` | Netty passes a raw option to `setsockopt`, and wraps a failure in `ChannelException` | It holds |
| `CongestionControl` | A socket that changes from BBR to Reno sends bursts at once | **Only in part.** BBR turns the socket's pacing on when the connection opens, and the change does not turn it off. Bursts are then spread by Reno's window and the round trip, and no longer by BBR's estimate. So Reno is now chosen before the handshake |
| `OffloadPool`, `WorkBatch` | A piece passes to a helper and back without a race | The queue's release and acquire order the way there, and the piece's volatile holder the way back. `OffloadThreadRace` runs a partner's own hand-over under jcstress |
| `LoaderThreads` | The loop sees all that the loading threads wrote | A parallel stream's end follows its tasks. They write different rows, and claim buckets atomically |
| `ProcessorWatch` | Other threads see its two figures | Each is volatile, and has one writer |

One older assumption failed in a run. `Segments.openIfPresent` took a file that exists after a failed open to have existed during it. A twin that was
starting its log at a peer's position made the file in between, and its process stopped. It now opens the file again.

zstd-jni stayed at 1.5.7-9 for a while, because later ones bind through the foreign function API, which cost each start 0.1 s. Their security fixes outweigh that, and the launcher now [picks their JNI classes](restart-cost.md#the-storm-in-070).
