# Bugs that the simulator found

Each seed is in `SeedsTest`, but a seed replays a failure only on the code that failed: any change of timing gives it
another story. When 17 of these bugs were planted again, only one of the 26 seeds that had found them still failed. Finding new
seeds would have lasted until the next change, and the last column says what each would cost. So each bug is now in `mutations/`, with a
test that stages it. The exceptions are the member that waits for trimmed entries and the retired twin that takes no input, which
only a large batch of fresh seeds would find again.

| Bug | How it showed | Fix | Seeds | Runs per failure |
|---|---|---|---|---|
| A leader cut off from its members, but not from the shards, took the results of its successor's batches. | Four different broken invariants in funds, such as "a shard answers only what it was sent". | A leader takes feedback for its own partition only up to the stamp that it knows is committed. | 8, 10, 21, 22 | 6 |
| A client that wanted no reports still had a cursor, which expired during an outage. | The operator's client stopped with `cursor_expired`. | Such a subscription joins no feed. | 2 | about 50 |
| A twin counted as enough while it was still filling in its log. A second replacement then deleted the only whole copy. | Both twins had the same hole for ever. | Processes report which services are whole, and only that allows a replacement. | 129 | about 300 |
| A leader's last committed entry was damaged. Its followers held it but did not know that it had committed, so they asked for it again and would not serve it for repair. | The partition elected a leader and never committed. | An append carries the chain, and a follower that holds that cursor counts as matched. | 854 | about 500 |
| Trimming deleted segments without syncing the folder. Power loss undid one delete and kept the next. | A hole in a log that nothing had damaged. If the twin was new, neither became whole, and they pinned the funds log for ever. | The folder is synced after each segment. | 34, 2062, 2388 | 1,000 |
| A member that had lost its disk and fetched part of the log passed for a good one. After a second member lost its disk, the group went on without commits. | Two different entries at one position of the funds log, in a run beyond repair. This one lost acknowledged orders. | The `term` file records that the log was lost, until recovery ends. The group now stays down and says why. | 6422 | 8,000 |
| A replaced twin that came back deleted its files at once. The twin that stayed had damage that nobody had noticed, or got it just then. | A hole in the ledger on both twins; or no snapshot left anywhere. | A retired twin offers its files for repairs, and deletes them only when both successors are whole. | 3959, 7105 | 4,000 |
| A log truncated at the start of a segment, with a write in flight, put the next entries at the end of the segment before. The dropped entry stayed on disk in their place. | After a restart, one member had another entry than the others below its snapshot. | A write ends at the next segment's start. | 26077639 | about 25,000 |
| A retired twin took no input. Entries written while it was away were on one disk only, and were damaged there. | The same hole on both twins, and a settlement copy stuck before it. | A retired twin runs on until it is deleted, so it regenerates them. | 3736485744 | about 35,000 |
| Two restarted members pulled from an entry that the third could not read. The third waited to repair it from them, but they did not know that it had committed. | A partition that never recovered. | Every other failed pull starts from the member's own end, and a member that cannot read its uncommitted entries stops and cuts them. | 3736488720 | about 35,000 |
| An emptied twin replayed from the start and reported itself whole, with no snapshot. Funds then trimmed by the pin from before the disk was lost, so the twin could not have restarted alone. | After its twin lost its disk too, neither could recover. | A twin snapshots as soon as it has caught up, and is whole only after that. | 3689547062 | about 55,000 |
| The check for a damaged uncommitted end read a block left in memory, not the disk. | A leader that neither sent the entry nor stopped. | The check reads the disk. | 2489016726, 2489023149 | 5,000 |
| A member reloaded its state from before a damaged entry that the others had trimmed, and was elected. | A leader that never took a request. | It takes another member's snapshot. | 2489022383 | about 65,000 |
| A process's services all asked for its one snapshot writer at the same tick, and busy shards always won. | The transfer lane never snapshotted. This showed only once being whole needed a snapshot. | They queue for it. | 2489017481, 2489018615, 2489019743 | 3,000 |
| A restarted follower missed the leader's first append, whose chain would have shown that it held the last committed entry. It asked for that entry again, and the leader's copy was damaged. | A leader that never committed, and could not be repaired. | After a failed read below its commit, the leader sends from its commit again. | 910018123762 | 10,000 |
| Both placed twins had just taken a retired twin's snapshot, and were filling in their logs. Both called an older position unreadable. | A client's cursor expired within the grace period. | A copy that is not whole says that it is repairing, and the gateway waits. | 910018125898 | 10,000 |
| A running twin dropped both its snapshots as damaged, and went on calling itself whole until its next routine one. | It lost power, the other twin's snapshots went bad, and settlement never returned. | It snapshots at once, and is not whole until then. | 809035997474 | about 50,000 |

Two more were found by reading those traces, and fixed without a seed of their own:

- A hole in the last segment of an idle log could not be skipped, even though the other copy had trimmed past it. The log
  now starts a new segment.
- A leader that could not read an uncommitted entry retried for ever, though nobody could repair it. It now stops, and
  recovery cuts the log there.

## False alarms

- Seeds 109 and 2774 showed a balance read that the checker held against a balance of zero. The simulator had let a read
  end after the checker had finished and emptied its tables. It now waits for open reads.
- Planting another cluster's files set off a stop that was meant for the node, and a backup of such a disk came back later
  as an "old" one that the simulator did not expect to be refused.
- Once retired twins kept their files, seeds 26084203 and 26087359 spoiled a placed twin's disk and then, before it was
  repaired, the disk of the retired twin that held the good copy. That is two bad disks at a time, and the cluster rightly
  stayed degraded or down. The simulator now counts a retired twin's files as a copy.
- Seed 4103183106 lost a commit because two members' copies of it were damaged in the same instant. The first damage lay
  just past what that member knew to be committed, so the simulator took the copy for sound. A spoiled copy must now verify
  as far as it had written.
- Seed 753873289267 waited in vain for a planted defect. It was to fire after the latest stamp anywhere, which was an idle
  partition's. The two that traded had clocks set back, so their stamps crept by a microsecond a batch and never got there.
  The defect now starts after the latest stamp that any twin has merged.
- Seed 869706315957 then planted it on a batch whose results had just gone out, since the twins' watermark was one short of that
  batch. Both lost power, failed on it in their replay, and funds rightly declined to set it aside. The defect starts one stamp later.
- In seed 867007596266 the simulator itself could not write the defect's file, on a spare whose disk was still full. It now waits for room.
- Seed 721910221277 blamed a gap that came 800 ms after its entry was written, with a grace of 400. The simulator dated an entry by when
  it could first read it, and this one had left the cache and was not yet synced. It now dates it by the log's length.

## Planted bugs

Each was a one-line change, run against the 250 seeds of `SeedsTest`.

| Planted | Seeds that failed | Among the causes |
|---|---|---|
| Log writes are never synced | 147 | Copies of the funds log differ; no progress |
| A restarted member votes without catching up | 27 | Copies of the funds log differ; a broken invariant |
| Trimming ignores the consumers' pins | 38 | No progress |
| One trade is written to the ledger twice | 148 | Funds' reconciliation with the ledger |
| One refund stays locked | 86 | The checker's balance reads |
| A balance read skips the barrier | 183 | The checker's balance reads |
| The merge does not wait for watermarks | 237 | Twins' logs differ |

## The same header damaged on both twins

At commit dd210f8, `kestrel sim --seed 912331532296` waited in vain for both settlement twins to be repaired. A bit had
flipped in the header of the same segment on each, a second apart, so neither would serve it to the other. The entries
were intact. The first thought was that the simulator had gone beyond one bad disk at a time, and should be changed. But
nothing was lost: entries whose chain leads to the next segment's header are proved by it. A copy now writes such a
header again by itself, and the simulator is unchanged.

That left out the copy of the chain in a header's last four bytes, the newest segment's header, and two damaged headers in
a row. The check that finds the damage has just verified the segment before, so it knows the whole header, and now writes that.
Only a log's first segment needs proof from further on: an intact header, or the end of the files. If both copies of the chain
are gone there too, nothing is mended. The chain could be worked back from the first entry's checksum, but that would vouch for
any damage in that entry.

## Power loss while taking a peer's snapshot

With controls in the traffic, seed 25 left a funds group down with "2 members have lost their logs", though only one disk
had gone bad. The second member was merely behind the trimmed point. It deleted its files, and lost power before the fetched
snapshot had its final name. The fetched file is now renamed and synced first, and a restart finishes the job.
`StoreTest` cuts the power after each of 20 disk calls; 10 of them failed before the change.

## Twins that never caught up, on 1,000 machines

Seeds 149922 and 149924 ended with new twins that were not live 20 s after the last fault. The first guess was a deadlock between
a fetched snapshot and a trimmed log. Printing their positions showed them moving, 15 KB behind, as fast as the log grew. Every lane
reads the whole funds log, and each subscription that had fallen out of the cache read it from disk for itself, through one worker.
Hundreds were behind, but only new twins showed it, since a twin that has been live stays so.

| Option | |
|---|---|
| A larger cache, or more patience, in the simulator | Hides it. A real crowd that is further behind than the cache has the same cost |
| Serve the furthest behind first | One slow consumer starves the rest |
| One read for all that wait at the same cursor (kept) | A crowd merges at the next segment, and stays merged |

A fix changes a seed's story, so it was first switched on only when the faults end, in the code that had failed. All were then live
after 1.35 and 1.1 s. 149922 then failed a step later: the header of a log with no entry was damaged, and only reading an entry
would have shown that. Each pass of the scrubber now checks it. `SharedReadsTest` and `StoreTest` stage both, and
`ThousandMachinesTest` keeps the seeds.

## A seed that failed only in a batch

At 858a1036, seed 587536555594 failed once among 300 with a 6 GB heap, and passed alone with any heap. The first guesses
were a shared chunk of zeros written by mistake, and a swallowed `OutOfMemoryError`. The cause was `Runtime.maxMemory()`,
which every process put into its health message, and sent again whenever it changed. Under the parallel collector it does change,
once the heap is nearly full: a small program with `-Xmx600m` saw 30 values from 533 to 596 MiB. So other runs' garbage
added packets to this one. The heap's size now comes from the `Platform`, which reads it once, and is a constant in the simulator.

The same batches ran out of memory with 32 threads. That was no leak: each array of a state takes 256 KiB at its first write, so a run
holds about 110 MB. The default number of threads now follows the heap as well as the cores.

## A statement from a twin that had just been replaced

At eb9f2944, seed 100143 waited in vain for a statement from a settlement twin. Its disk had been slow, the verdict outlived the
cure by design, and the twin was replaced while the question was open. The simulator was wrong to insist on that machine. It now
asks the successor, and ends only when every current twin has answered.

## Found as failover from slowness and bounded work came in

| Seed | What happened | Fix | Staged by |
|---|---|---|---|
| 5032 at c98d009e | Each quick change of leader doubled the patience with the next, also when the leaders had really died. A death then took 1.2 s to notice, and the power failed before the dead member was marked out | Patience grows only when a leader that was given up on speaks again | `ElectionTimeoutTest` |
| 100116 at eb9f2944, 400954 at cb04ea50 | The simulated slow disk charged each call of a task in advance, so a task begun just before the cure ended 20 s after it. Charging its writes only once left the syncs | Every call is charged, and a cure speeds up what is left | `SlowDiskTest` |
| 775669509846 at 084178d | Open orders were listed at a cursor in the middle of the account's own sweep | Such a read waits for the request's last piece | `LongWorkTest` |

## Live, but not yet counted

At dbcf7ef0, `--fix` seed 300062 left two healthy members without a leader. The third had been destroyed 0.3 ms after it began the last step of
marking one of them in. The simulator had waited for every process to be live, and that member had said so since it caught up, two
commits before it could vote. An operator or a readiness probe would have been misled in the same way; only the graceful stop looked
further. Seed 587536555594, above, ended in the same state. A member is now live only once its own log says that it counts.
Letting a joining member vote was not an option, since the other two alone hold every commit until then. `DegradationTest` stages it.

`--fix` seed 68, at 13f8f19f and again at cb04ea50, had a leader's link narrowed to 8 KB/s, and then an election every two seconds that nobody kept.
The first guess was that the sick leader had marked a healthy follower out. That could happen, and was fixed, but the seed still failed.
The third member had been out since the storm, and had caught up only 50 ms before the illness, so the other two were both needed. The
simulator had seen every process live ten seconds earlier, when that member was a deposed leader that did not know it yet. It now wants every
process live and every copy repaired at one instant. That hid a real fault, so it was undone once [that was fixed](failover.md#a-narrow-link-while-a-member-is-out).

## A question about a log that had been replaced

At d1639332, `--fix` seed 500678 stopped a matching process with an index out of bounds. It had started with an empty disk, taken
subscriptions, and then replaced its log with its twin's snapshot. A subscription notices that when it is next served, but a paced one sleeps until
then. Asked meanwhile to check a chain, it held the position against the new log's end, and read the old, empty log. With entries
in the old log it could have called a good copy diverged. It now checks no chain for a log that has been replaced. `ReplacedLogTest` stages it.

## A deposit made twice

At 31710002, seed 900470 credited 1,697 units twice, the only one of about 8,000 to do so. A new leader got a backlog of transfers, retired a batch to make room,
and in the same funds batch was sent that batch again. It had the ledger searched through the stamp just after its last one, meaning to cover the
open batch. But that batch's stamp is the time of its sealing, and the ledger can pass the one without having reached the other. The search found
nothing, so the batch counted as new. The search now starts only once the funds batch with the retirement is sealed. The tests' ledger had hidden it
by always answering from all that it held. It now finds only what it is asked for, and `OldBatchTest` stages the case.
