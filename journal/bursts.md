# Getting a burst through the pipeline

## The problem

One millisecond in 200 brings 3,000 requests. That is 5% of all requests, so the p99 is roughly a burst's 80th percentile.
A temporary build stamped one request in 32 at each of ten stages, on one clock. Seven in ten of the results around the
p99 belonged to a burst, and every stage had taken the burst whole before it passed anything on.

The figures are microseconds for a burst's 80th percentile at each stage, from single runs of 10 to 20 s. The cluster had 17
cores of a host whose other 15 were busy, so only large differences count. A row's stages do not add up to its total.

| | To the decision | Sealing | Sync | Commit | Matching | To the gateway | To the client | Total |
|---|---|---|---|---|---|---|---|---|
| Before | 1,303 | 92 | 444 | 1,199 | 834 | 772 | 656 | 5,195 |
| Short turns, queued syncs, awaited twins first, huge pages | 1,075 | 183 | 371 | 213 | 495 | 462 | 350 | 4,338 |
| Groups across messages, no pruned branches | 1,098 | 194 | 305 | 176 | 299 | 205 | 269 | 3,129 |
| [Own cores](cores.md), polling | 796 | 194 | 372 | 140 | 234 | 174 | 142 | 1,949 |

## What was kept

- **Short turns at the leader.** It sent batches in the middle of a burst, but read the burst in one turn, and learnt of its
  own finished syncs only between turns. So the followers could not commit for up to 2.5 ms. It now queues what it reads
  and decides about 300 requests a turn.
- **Syncs back to back.** The writer takes whatever has been queued, without a trip through the loop.
- **Sealing when the disk is free.** Batches 100 µs apart made 7,000 a second for 4,400 syncs. Sealing when the last sync ends
  makes 3,500, and the news of that sync shares the batch's packet. The leader's share of time in sends fell from 32% to 20%.
  The median did not move.
- **Gateways follow the same twin.** Each had preferred a different one, so every matching process had to do two thirds of a
  burst at once. Now a third is awaited, and the standbys get their input every 2 ms and work in small pieces.
- **Groups across messages.** A message holds three requests in a calm, too few for their cache misses to overlap.
- **No pruned branches.** Steps of 5 to 16 ms came in clusters, 17 s into each run. The first snapshot took a branch that the
  compiler had dropped, and the hottest code went back to the interpreter. Two JVM options turn that off. This may cost
  peak speed, which was not measured apart.

## What did not help

- Writes on loopback at least 40 µs apart: no process used less CPU, since a loop with time to spare just turns more often.
- Varints without branches (`d284065`). They had been [tried before](state-machine-speed.md), with the same result.
- A piece of an eighth of the leader's queue. During a snapshot the queue then stood at 4 ms for hundreds of milliseconds,
  since only at that length were the pieces large enough to pay for a turn. It is a third.

## Overload

At 1,500,000 a second, on cores that could carry about 850,000:

| Design | Results a second, after 6 s |
|---|---|
| Funds refuses all orders while its queue stands, and then cancels too (`4242223`) | 700, and falling |
| Funds refuses in every other turn, and the client library then refuses locally | 1,370,000, of which many are cancels that come too late |

A refusal has to be logged, or a delayed copy could be accepted later, so it costs about a third of a decision. Clients
retry, and with the first design the leader soon did nothing else. Only the client can refuse for free, since it has not yet
given the request a number.

## Ten thousand connections

One gateway thread could not write to 5,000 sockets 90,000 times a second. Once it was 150 ms behind, its clients took
it for dead and logged on to the other, and the logons kept both behind: 12,000 to 52,000 results a second, with no
recovery. Sockets beyond the first 96 are now read and written by other threads, and a client's patience grows with the
gateway's crowd. The two changes were measured together: the full 300,000 a second.

## What limits it now

The leader decides a request in about 0.4 µs in the running system, against 0.28 alone, and spends a fifth more on its
sockets. So a burst takes it 1.5 ms, and the rest of the way is 1.2 ms.

Not tried: matching ahead of the commit, which could hide about 0.4 ms but needs a way to undo it; shared memory between
processes; and the leader's sockets on another thread, by estimate 0.25 ms off a burst and 0.1 ms on everything else.
