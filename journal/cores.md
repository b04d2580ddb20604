# Cores and memory for the loops

## The problem

After the [work on bursts](bursts.md), turns of the leader still spent 230 µs in a few sends, and `schedstat` showed the loops
waiting for a core 7 to 10% of the time, beside idle ones. Linux likes to wake a thread on its waker's core.

## Options

Single runs of 8 to 20 s at 300,000 a second, on 17 cores of a host whose others were busy. Result p50 / p99 in ms.

| Option | |
|---|---|
| Left to Linux | 1.0 / 5.2; 1.2 / 5.7 |
| Each loop pinned, other threads free | 0.9 / 4.7 |
| Spinning, nothing pinned | 0.8 / 3.9 |
| Each loop pinned, and all other threads kept off those cores | 0.8 / 2.6 by hand; 0.9 / 3.7 to 1.0 / 4.5 by `CoreKeeper`, under more load |
| The same, polling for 0.4 ms before blocking (kept) | 0.8 / 3.7; 0.7 / 2.7, alternating with 1.0 / 4.2; 1.0 / 4.5 |
| Then a slice of 0.3 ms for the log's writer (kept) | A sync's p99 0.78 and 0.77, alternating with 1.11 and 1.02 |

Polling also cut the time that the virtual cores waited for the host's, from 0.5 and 1.1 s to 0.07 and 0.17 s in a run. Its
cost is that ten loops use a whole core each at this rate, where they used half to all of one. A quiet loop gives its core
back and does not poll.

Fixed pinning in the cluster file was rejected: two clusters on one host would choose the same cores, and an idle cluster
would hold them. Claims are file locks, so they need no coordinator and end with their process.

**Wrong guess: every loop should give its core back when the host is full.** That is right for 40 shards that replay at once. But in
`venue` on too few cores it put the leader among 40 matching processes, and the median rose to 4.6 ms. Only matching yields now.

## On an idle machine

`bench --seconds 20` on 32 idle cores, alternately. The later commit used 6% more CPU time.

| Commit | Result p50 / p99 in ms, three runs |
|---|---|
| `aecacd0`, before own cores, polling, short slices and paced standbys | 1.67 / 5.78; 1.75 / 5.64; 1.59 / 5.24 |
| `7a3874c` | 1.25 / 4.35; 1.09 / 3.48; 1.16 / 3.46 |

## Huge pages

They cut the leader's time for a request from 495 to 400 ns, but the first touch of each one stopped a loop for 5 ms, four
times a second, while the funds log's cache filled. A background thread now touches the heap just ahead of its use. A killed
leader's sockets close only after the kernel has freed its memory, so failover probably gained too: 231 ms before, 63 ms after
all of these changes.

## A core for the funds log's writer

The writer wakes three times for each sync, and every acknowledgement waits for each wake. Result p99 in ms at 300,000 a second, with
200,000 accounts, on 16 cores of a busy host; two runs each.

| The writer | |
|---|---|
| Left to Linux | 3.0, 3.6 |
| Pinned to its loop's core | 4.0, 2.3 |
| Pinned to a core of its own, by hand | 1.7, 1.2 |
| The same by `CoreKeeper` (kept) | 1.06, 1.35 |

A direct write and its sync take 120 to 185 µs by themselves. `O_DSYNC` was no quicker, and a thread that spun on the writer's core
to keep it awake gained nothing.

**What that broke.** To make room for the writers, the share of cores that may be claimed went from 60% to 80%. With two partitions on
16 cores, the claims then left three cores for 30 other busy threads, which waited 70 to 95% of the time, while writers used 8% of theirs.
Offered 1.8 million a second, the cluster answered 328,000; five partitions on 32 cores collapsed likewise. Now a full host takes back
the cores that are little used (`CorePolicy`), and the same run answered 1.57 million.

## The rules, as built

Unless `own_cores` is 0, a busy process on a Linux host with 16 cores or more takes one for its main thread, which then polls for 5 ms before it sleeps, and the funds leader another for its machine. Funds' log writers share the core that completes the disk's requests, or take one each if the disk has many queues, and poll between writes while their main thread does. One of many matching processes takes one only when it is nearly saturated. Other threads keep off those cores. On a full host, matching gives its cores back, and so do other threads that use theirs little once half of all cores are claimed. Claims are locks on `/dev/shm/kestrel-cores-USER`. A CPU quota counts as that many cores, and a process that is alone in its container claims none.
