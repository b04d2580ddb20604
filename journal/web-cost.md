# What HTTP, WebSockets and a crowd cost a gateway

With all APIs at the peak on the manual's eleven machines, a gateway was full before any fault: 1.5 cores computed, and 1.5 were in the kernel and the tunnel, for 90,000 segments a second each way.
[100,000 connections](where-the-time-goes.md#100000-connections-again) collapsed at that rate, and the funds leader gave way first.

Figures are processor time from `/proc`, and shares from async-profiler with kernel stacks, with TLS. **Each is one run on a host at two to three times its cores,** where everything misses the cache, so only ratios carry over.

## Where the time went

| On the API's thread | HTTP, 2,000 connections at 15,000 a second | WebSocket, a few connections at 80,000 | WebSocket, 6,000 connections at 19,000 |
|---|---|---|---|
| A request takes | 66 µs, and 5,400 bytes of garbage | 7.1 µs, 590 bytes | 41 µs, 880 bytes |
| The kernel | 31% | 14% | 23% |
| TLS | 15% | 8% | 14% |
| HTTP's headers, or the frames | 13% | 9% | 10% |
| Reading JSON and terms | 7% | 17% | 5% |
| Writing JSON | 4% | 26% | 7% |
| The memory budget | 9% | | |
| Looking at deadlines | | | 5% |

**The limit** is a read, a write and a TLS record each way for whatever arrives together: 30 µs for HTTP there, 1.6 for a busy WebSocket and 15 in a crowd. Reading and writing JSON add 1.0 µs when they run alone, with a warm cache.

## What changed

| Change | What it gained by itself |
|---|---|
| HTTP reads the usual order without Netty's table of headers or the general JSON parser (`PlainPost`), and writes every head itself (`AnswerHead`). A meter gives small amounts back late, since a request crossed its threshold twice | Timed together: 66 to 49 µs, and 5,400 to 1,400 bytes. Beside an old gateway in one cluster, 0.74 for each answer. In the profile, headers went from 13 to 3%, and the budget from 9 to under 1 |
| The budget orders its entries only before an eviction | It was 5% of the gateway's loop on separate machines. Not timed again |
| Names and words of reports are prepared, and written in four stores (`Snippet`) | A request's two reports take 450 to 500 ns, where they took 670 to 710, in a loop of their own. The bytes are the same |
| A whole text frame is unmasked into the array that is parsed, and checked for ASCII on the way (`Frames`). A frame is written in one buffer | It replaces 7% of a busy WebSocket's thread. Not timed alone: two gateways in one cluster got shares too unequal to compare |
| `"resent":true` stays on the quick parser | Every resend after a failover sent its whole message to the general one. Not timed |
| An API's or socket thread wakes at most once in a link's gap (`TurnPacer`) | [Below](#wake-ups) |
| An acknowledgement in a crowd waits as long as results take (`DeferredAnswers`) | [Below](#a-crowds-packets) |
| Over three gateways share the packets that they send a leader (`Pacer.sharedGapNanos`) | By counting, eight send 7,500 a second where they could send 20,000, and a request waits 0.3 ms longer. Not measured |
| A table narrows the search for an account's subscription (`RangeDirectory`) | 72 to 26 ns among 12,500, in a loop that empties the cache between runs of 300. From this host's profile I had put the search at 5% of a core, and left it. On separate machines it was 14 |
| The leader fetches a crowd's sessions ahead (`SessionPrefetch`) | [Below](#the-leader) |

Each quick reader gives up on whatever is unusual, and is tested against the general one on damaged input. One trap was found by reading Netty: a decoder that hands nothing on is read again, even while reading is paused.
`Frames` hands plain messages past the pipeline, so a paused WebSocket's backlog would have had no bound.

### Wake-ups

A thread that is not saturated pays mostly for its turns. The same WebSocket traffic cost 7.1 µs a request at 600 wake-ups a second, and 8.4 with cheaper code at 2,200. Links between processes were already [paced](../frame/pipeline/README.md#pacing-of-links) for that reason, and the APIs were not.

| Option | |
|---|---|
| Hold each API socket's flushes back | Not built. It saves packets and no wake-ups, and every way of closing would have to flush first |
| Pace the hand-overs between the loop and the APIs' threads (`352ef187e`) | Built, and replaced. Each packet from a client still woke the thread. Its one comparison was void, since the two gateways were in different scheduling groups |
| **Let the thread rest between turns** | Chosen. Nothing wakes it meanwhile, so reads, hand-overs and writes are all gathered |

This host cannot delay packets, so both builds were patched to report a round trip of 1.4 ms. They ran as two gateways of one cluster, with 60,000 steady requests a second over eight WebSockets. The host was crowded, so the gap was at its longest, 1.05 ms.

| | Before | After |
|---|---|---|
| The three API threads | 59% of a core | 48% |
| Their runs a second | 7,500 | 2,400 |
| The loop | 29% | 24% |
| Segments sent a second | 8,900 | 6,200 |

The cost is half a gap on average each time that a busy thread is passed: twice for a WebSocket's request, and three times for FIX. Loopback and quick networks are not paced, and pay nothing.

### A crowd's packets

An acknowledgement waited 2 ms for its result, which was tuned on one host. Among separate machines the result comes about 5 ms later, so by reading, every request had two packets out, and two TCP acknowledgements back: five in all, where three would do.
An overload made that worse just when it hurt. The wait now settles where 19 results in 20 are in time, between 2 and 20 ms. A busy gateway also no longer sends its first 5,000 a second at once.
The result's latency is unchanged, and the acknowledgement's becomes that of the result. `CrowdTest` shows it in simulated time. It was not timed alone on separate machines.

### The leader

**Wrong guess: one small message for each request is what a crowd costs the leader.** With 18,000 connections at 120,000 a second, queueing those and sending the replies was 4% of its loop. Attaches were under 1% of its time while 8,000 clients reconnected.
The cost is in deciding, where each request finds another session through eight dependent loads. By `time-machines`, in batches of 300 with 400,000 accounts, and with equal digests:

| Deciding, ns a request | 4 sessions | 100,000 | With the sessions fetched ahead |
|---|---|---|---|
| Binary | 530 | 1,060 to 1,170 | 920, or 0.80 |
| WebSocket | | 1,720 | 1,410, or 0.82 |

A first version with three longer loops gave only 0.87. A follower takes 1.4 times as long in a crowd, and was left as it is.

### A reconnection

16,000 connections, half of them WebSockets, sent 40,000 a second, and one of two gateways of eight cores was killed. No answer was wrong. In the next 5 s the survivor spent:

| | Seconds | |
|---|---|---|
| Its one socket thread | 2.8 | 1.1 on handshakes, at 0.27 ms each. Binary clients were the last to get their results |
| The optimising compiler | 2.6 | |
| The loop | 2.0 | An arrival costs it 22 µs for its logon and subscription, and 22 to find what it missed |
| The collector | 1.7 | |

6,493 resends were rejected as `not_received`, which is what a WebSocket's resend gets if its first copy was lost. That probably explains the rejections of the earlier run on separate machines too.

## On separate machines

At `1b1ce2246`, which also has the end of the clients' resends and cheaper named requests in funds, so no gain can be credited to one change. It lacks `RangeDirectory`. Each is one checked run.

- **100,000 connections carried 300,000 a second,** at 25 / 80 ms in a calm second. After a gateway's kill all were back in 2.2 s. The p99 is over three times that of a few connections, where the aim is twice.
  In a run that had a backlog, the leader's deciding thread was 74% busy, a gateway's loop 58%, and its tunnel's one thread 77%.
- **With all APIs, two gateways of four cores are still full before any fault,** and still have 95,000 segments a second. Nearly all come from ten senders' small writes, which no rest of the gateway's threads can gather. So pacing showed no gain there.

## Left alone

| | Would save, estimated from the profiles |
|---|---|
| Making the cursor of a ping's answer without touching the subscription's own | 2% of a core, of the 6 that those answers take |
| Skipping a named result's numbers by words (`NamedResult`) | 2% of a core |
| Looking at a quiet WebSocket's deadlines less often than five times a second | 3% of a core for 6,000 |
| TLS on links | Nothing was found. Its cost is for each record and not for each byte, so only pacing lowers it |

## What stands in the way

HTTP is now within twice its limit: over half of a request is the kernel and TLS, and each needs its own two packets. A busy WebSocket's thread is flat, with no method of ours over 1.5%.
A request in a crowd visits one connection's cold objects three times, in Netty, TLS, the client and the stream. Only a server without those layers would change that.
