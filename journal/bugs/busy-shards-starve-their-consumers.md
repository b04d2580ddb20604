# Busy shards starved their consumers

**Found** on eleven machines at 2 million a second, where two partitions ran at half their rate for 16 s after a zone's return. A tester then showed it on one host, with matching processes that only interpret.

**How it showed.** Results fell to a half or less, balance reads failed and settlement stood still, while every shard was 0.1 s behind. It lasted at a rate that had been carried before.

**Cause.** A stream that was 200 ms or 1 MiB behind counted as a replay, and all of a process's replays shared one piece a turn. A turn's input grows with the load, and the piece did not.
So a busy process made entries faster than it sent them, and a consumer that had once fallen behind stayed there.

**The same mistake elsewhere.** A stream that was not behind got one message of 64 KiB a turn, although a turn can make more. And what one turn had queued counted as a link's backlog, so the first logs could keep the last ones waiting.

| Option | Verdict |
|---|---|
| Funds' feedback takes no turns (`3ab6dfc8`) | Reads worked. Clients' results and settlement still starved |
| No stream takes turns | No starving, but a zone's return then [costs every healthy loop 4 to 5 ms a turn](../free-returns.md) |
| Classes by who waits | The server cannot tell a gateway's live stream from a resuming client's without a new field, which gateways of 0.7.0 do not send. Settlement would still need a rule |
| A share of the loop's time | The simulator's work takes no time, so it could not test that |
| **What is owed grows with the log** | Chosen. Every lag ends, at a few times the cost of a consumer that keeps up. A process with time to spare sends more than that in its replays' turns anyway |

**Fix.** Before a process takes more input, each consumer that is behind gets four times what the log gained in that turn (`Arrears`). Settlement's search gets twice that gain. A consumer of a whole log also gets a megabyte a second, for a log that has ceased to grow.
Nothing is saved up while a consumer cannot take it, so its return brings no burst. Of one process's streams of a log only the furthest is owed anything, so a crowd of resuming clients costs no more than one. A link is written as soon as a turn has filled it.

**Tests.** `BusySourceTest`. Without the fix, a consumer that began 100 turns behind was 196 behind after 150 more, and settlement's search 222. One that began level fell 29 turns behind in 50.
The tester's script, once on each build on a crowded host: reads failed for 21 of 129 s before, with results down to 2,500 of 18,000 a second, and for none of 140 s after. It was not run again at 2 million a second.
