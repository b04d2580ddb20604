# A crowd's collapse

With [100,000 connections on small machines](where-the-time-goes.md#100000-connections) the rate fell to a fifth, and stayed there. Those runs kept no counters, so the collapse was staged on one host.

## The case

Two gateways with TLS have 16,000 connections, half of them WebSockets, at 40,000 requests a second. Each has the threads of a 4-core machine, and is held to two cores, which it shares with other programs at a load average of about 100.
One gateway is killed. Counters in the clients and the gateway said why each connection ended. Every figure is one run, on a host that was too busy for finer comparisons.

| Results a second, in thousands | Before the kill | 8 s after | 20 s after | 28 s after | WebSockets that gave up on a working connection | Everybody is back |
|---|---|---|---|---|---|---|
| Before | 40 | 27 | 20 | **0** | 4,500 | Never |
| With this entry's gateway, and `bench`'s WebSockets as impatient as before | 40 | 31 | 27 | 26 | 6,800 | They keep coming and going |
| With all of this entry | 40 | 37 | 36 | 30 | None | After 12 s |

## The cause

**A WebSocket's arrival costs its thread 0.4 ms with TLS,** which is as much as 15 requests. A third of that is the handshake's mathematics. So the floor for 4,000 arrivals is 1.6 s of one thread, and several times that on a starved machine.

1. A thread took on arrivals as fast as they came, and its turns grew to over a second. Its other connections fell silent, so their clients left, and arrived again.
2. A logon takes nine turns, which was then more than the 5 s that clients wait. Each handshake was paid for, and given up. In one run 46,000 connections were opened for 11,000 logons.
3. The queue was served in order, so that even with short turns each socket's turn came as its client gave up.

## What was changed

| Change | Why | What it gained |
|---|---|---|
| A thread admits 32 sockets a turn. Once the oldest has waited a second the newest go first, and after 5 s it is closed (`ArrivalQueue`) | Causes 1 to 3 | On one core for each gateway, nearly every socket that was admitted became ready, where one in thirty had |
| With TLS the kernel hands over a socket only with its first bytes (`TCP_DEFER_ACCEPT`) | 3,400 silent sockets passed the queue in short turns, and their handshakes then came together | On one core, 53 working WebSockets were given up, where 3,900 had been |
| `bench`'s WebSockets do not ping a gateway, or leave it, while their thread's others hear from it, for up to 5 s | They left after 400 ms without a pong, and each that waited pinged six times a second | Without the other changes it only put the collapse off |
| A client counts what its thread has heard in this turn, and not only in the last | After a long turn, an API's sessions dialled other gateways over TLS | Not timed alone |
| A slow gateway does not ask a crowd of its own APIs' sessions to move | Their clients stay, so each move costs the slow machine one more socket | By reading, and in `CrowdTest`. No gateway was called slow in these runs |

**Wrong guess: more arrivals for a longer turn.** That had been right for [binary connections without TLS](crowds.md#a-gateways-kill), which are cheap. Here one more for each 2 ms, up to 256, made the turns longer still, and the collapse came as before.

## What stands in the way

A gateway of 4 cores has one thread for all its WebSockets, so it admits at most 2,500 a second with TLS, and fewer beside its traffic. A TLS session that could be resumed on another gateway would save at most the third that the handshake takes.
