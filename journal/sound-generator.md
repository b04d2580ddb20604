# A generator that is not the limit

**The problem.** `bench --generators` could not send FIX, so every figure for FIX on separate machines came from one sending machine. Its FIX client hung up on a busy gateway, and one full connection stopped its sender's others.
So a run could not tell the venue's collapse from the generator's. On one host, five sending threads also took five cores from the venue.

## What changed

| Change | Why | What it gains by itself |
|---|---|---|
| Generators send FIX | The ledger knows a FIX order by a hash, so each generator now tells the director which of its orders traded. Funding precedes the logons, so the check's lines open before either | |
| A queue for each connection (`Outboxes`) | Traders do not wait for each other | Nothing in calm, where no connection is full. Under overload the wait moves from `send_lag` into the slow connection's own latency |
| One rule for silence (`SilenceWatch`) | FIX left after 1.2 s, always. WebSocket waited longer after each move, and for ever after | A silent gateway is left after 0.55 s and not 1.2, so **0.65 s of any gain in a FIX gap after a silent failure is the generator's.** A kill is not affected |
| With ten senders or more, market makers are dealt to the APIs | Each such sender has one maker, at the start of its range, so all ten went to the binary API | `all` keeps its shares: 58, 19, 19 and 4% were counted. By reading, the earlier runs with 100,000 connections had no maker on a WebSocket |
| `longest_backlog_ms`, `results_by_second`, each API's latency, rejections by reason | The time until a backlog has gone was read from progress lines, five seconds apart | |
| A result of the warm-up ends a gap | A run that began with a backlog reported that backlog as a gap, although every pair was being served | Overloaded runs reported gaps of 18 to 35 s when their first timed results came, and 1 to 5 s afterwards. So 0.7.0's gaps of 20 s through FIX may have been partly the meter's |
| Open requests are pooled, and JSON is scanned eight bytes at a time | To make a message cheaper | Below |

By reading, a market maker's FIX session in a crowd had the name of another's, since both came from the gateway's number. Each now has its own.

## What a message costs a sender

One thread at 60,000 a second on a crowded host, in ns a request, from 7 s of samples of its processor time. Old and new ran in turn.

| | Reading reports | Writing requests | Making the traffic | System calls and polling |
|---|---|---|---|---|
| FIX, before | 2,720 | 1,390 | 340 | 9,550 |
| FIX, after | 2,830 | 1,370 | 320 | 8,760 |
| WebSocket, before | 2,940 | 1,070 | 350 | 5,960 |
| WebSocket, after | 2,410 | 1,040 | 410 | 8,610 |

**The guess was wrong that garbage and strings made the drivers dear.** Without them FIX gained nothing that this can measure, and WebSocket a fifth of its reading. The profile is flat, and the collector's time did not fall, since it runs every second anyway.
A sender fills whatever core it has: it writes each message when it is due, in a packet of its own, and polls in between. When it has less time, its packets get larger. So the cores that the generator takes follow its threads, and not its code.

**Two senders in place of five** (`cbc082158`) would give three cores back on one host. It was not measured on an idle one, and is not taken: on separate machines a WebSocket sender was 91% busy at 87,000 a second, and two senders of all APIs had a lag of 42 ms at the p99.
It would also send fewer packets, which would pass for a gain of the venue. So on one host FIX and WebSocket still take five cores at the peak.

On separate machines, ten senders at 30,000 a second each were 20 to 60% busy, and their lag's p99 was 1.0 ms for binary and 3.6 for all APIs.
