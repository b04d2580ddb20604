# Snapshots that do not stop a service

## The problem

A shard with 3 million orders holds 209 MiB, and funds 792 MiB. Copying that in one go would stop matching for a tenth
of a second or more.

## Options

Only the first was built, so this is a choice by reasoning and not yet by comparison.

| Option | Judgement |
|---|---|
| Copy each page just before its first write, and sweep the rest in small pieces on the service's own thread | Chosen. No other thread ever reads the state, so it needs no fences and runs unchanged in the simulator. It works with the other twin dead. |
| Swap in a copy of a page on write, and let a worker read the frozen ones | Needs a table of small pages, which adds a cache miss to every access. |
| Twins take turns to stop | Stops matching when the other twin is dead, and a funds leader has no twin to hide behind. |
| Write only pages changed since the last snapshot | A fifth of the traffic is spread over all accounts, so by estimate about half the pages change between snapshots. Recovery would also depend on a chain of files. |

Pages began at 4 KiB. By estimate, scattered writes would then have forced 1.2 GB a second of copies at the start of a
snapshot, three times what the compressor takes. They are 512 bytes.

## When to take one

The first rule allowed replay of a third of the state's size. After 10 million deposits no funds member had a snapshot
at all, and a restart owed over 10 s. It is now an eighth, and a quarter of that after a second's lull. So that a flood
does not mean snapshots back to back, a service rests for six times as long as its last one took.

## Wrong guesses

- "Starting a snapshot costs microseconds." The first one in each process cost 300 to 600 ms, to load the compressor's
  native library on the service's thread.
- "The hot path allocates nothing, so memory is flat." Each snapshot left 200 KiB of large buffers, which go straight to
  the old generation. In a long run a process with 27 shards grew by about 6 MiB a minute. The writer now keeps one buffer.

## Recovery

On a crowded machine, a funds member took 3 s to load a snapshot of 182 MB on one thread and 10 s to replay 216 MB of log.
Settlement replayed 281 MB of results, about 10 million requests, in 6.8 s. Loading now uses several threads.

Entries that were cut for latency hold one or two requests, too few for their cache misses to overlap. So settlement's
changes were gathered across entries. Taking turns in one JVM, that gave 176 to 245 ns a request against 219 to 310,
with the ranges overlapping, and was dropped. The machine is only about a third of replay's 680 ns a request; the frame's
cost for each entry is the next thing to profile.
