# Snapshots that do not stop a service

## The problem

A shard with 3 million orders holds 209 MiB, and funds 792 MiB. Copying that in one go would stop matching for a tenth
of a second or more.

## Options

The first and the third were built and compared; the others were judged by reasoning.

| Option | Judgement |
|---|---|
| Copy each page just before its first write, and sweep the rest in small pieces on the service's own thread | Chosen. No other thread ever reads the state, so it needs no fences and runs unchanged in the simulator. It works with the other twin dead. |
| Swap in a copy of a page on write, and let a worker read the frozen ones | Needs a table of small pages, which adds a cache miss to every access. |
| Twins take turns to stop | Lost, as below. Also, a funds leader has no twin to hide behind. Commit `0d4f9b1`, with `--set snapshot_by_turns=1`. |
| Write only pages changed since the last snapshot | A fifth of the traffic is spread over all accounts, so by estimate about half the pages change between snapshots. Recovery would also depend on a chain of files. |

One run each of `chaos snapshot-stall` at full size, on an otherwise idle 32-core host:

| | Copied pages | Turns |
|---|---|---|
| Longest stop of the deep shard | 0.6 ms | 380 ms |
| Clients' slowest result, both twins alive | 67 ms | 25 ms |
| The same with one twin dead; p99.9 | 40 ms; 23 ms | 380 ms; 320 ms |

Turns hide a snapshot well while there is a twin to move to. The two runs were at different commits, and the first lost
82 s of processor time to other tenants against 4 s, so the second row shows no advantage either way.

Pages began at 4 KiB. By estimate, scattered writes would then have forced 1.2 GB a second of copies at the start of a
snapshot, three times what the compressor takes. They are 512 bytes.

## What to write

Snapshots share a disk with the funds log, and five copies of 2 million accounts wrote more than all the logs together. Most of
a compressed snapshot was the hash indexes, which look random. They are now left out and built again on loading, and rows are
stored as differences. With `bench`'s accounts, a snapshot of funds fell from 182 MB to 79 MB even with 3 million more orders in it.
Settlement's is 33 MB, and the deep shard's 5 MB. With random balances and orders the three are 182, 87 and 59 MB.

## When to take one

The first rule allowed replay of a third of the state's size. After 10 million deposits no funds member had a snapshot
at all, and a restart owed over 10 s. It is now an eighth, and a quarter of that after a second's lull. So that a flood
does not mean snapshots back to back, a service rests for six times as long as its last one took. At ordinary rates that rest
turned out to set the cycle, and a funds member owed 188 MB where the limit was 104, so it now ends 10 s after the snapshot began. Shards have a lower limit of
their own, since their input is denser and their snapshots are cheap.

## Wrong guesses

- "Starting a snapshot costs microseconds." The first one in each process cost 300 to 600 ms, to load the compressor's
  native library on the service's thread.
- "The longest stall, 24.8 ms, is the deep shard's pages." Timed in processor time, every stall over 0.6 ms in a matching process was its first
  snapshot, of an empty shard: 3.5 ms of loading and linking classes, stretched by waiting for a core while 48 processes
  started. The loader's thread now rehearses that code.
- "The hot path allocates nothing, so memory is flat." Each snapshot left 200 KiB of large buffers, which go straight to
  the old generation. In a long run a process with 27 shards grew by about 6 MiB a minute. The writer now keeps one buffer.

[Recovery](recovery.md) has the rest.
