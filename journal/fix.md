# FIX through stateless gateways

**The problem.** A stock initiator that fails over keeps both sequence numbers, and expects the other side to know them. Its
ResendRequest names a number, not a place in the shard logs. The order in which 40 shards' reports were numbered was a race
on a gateway that is now dead.

| Option | Outcome |
|---|---|
| Require a reset on each Logon | Loses whatever was in flight. |
| Number reports in a fixed merge of the shards | Every report would wait for all 40 shards' watermarks, which idle shards send every 20 ms, and one dead shard would stop them all. |
| A checkpoint now and then, and `PossResend` after a failover | No fill is lost, but some come twice, and a resend differs from the original. |
| Record only the interleaving, and regenerate reports from the logs | Fewer bytes, but resends fail once the logs are trimmed. |
| **Write each message to funds before sending it** | Exact. Costs a second commit on each report's way, and its bytes in the funds log. |

Funds does not read these *tapes*; it only appends, trims and fences. A block holds messages together with the cursor and the
incoming number that they stand for, so there is no state in which one has moved without the other. Up to four blocks are in flight,
at least 0.2 ms apart. Funds turns down one that would leave a hole, and it is sent again once it is the first.

Three things had to be so for that to be enough:

- An order's acknowledgement comes from its first event in the shard's log, never from funds' answer. Otherwise a gateway
  that died between the two would leave its successor unable to tell whether it had been sent.
- A refusal is not remembered by id, so a paused gateway's copy could be accepted after the client had been told no. The new
  gateway therefore takes over the same session in funds, which fences the old one.
- Rejects cannot wait their turn behind an undecided request, since a dead shard would then hold back the very refusals that
  say so. The tape lists the numbers that were answered early.

**The engine.** One thread parsed a NewOrderSingle and wrote a 17-field ExecutionReport, 500,000 times a round, on a busy
32-core AMD EPYC machine. These are the last three rounds' ranges, by thread CPU time, without either session layer.

| Engine | Time | Allocated |
|---|---|---|
| Philadelphia 2.0.0 | 0.9 to 1.0 µs | 144 bytes |
| QuickFIX/J 2.3.1 | 2.6 to 3.2 µs | 7,103 bytes |

Either is fast enough, but the door shares a heap with the gateway's loop. At 100,000 messages a second QuickFIX/J would fill
the 24 MiB young generation about 30 times a second, and each collection stops the binary protocol too. Artio was not
measured: it keeps sequence numbers and messages on its own machine's disk, which is the state that a gateway must not have.

Philadelphia at first built, framed and parsed the messages; only its names for the tags remain. Its session layer was never used: it answers every ResendRequest with a gap
fill, and sends heartbeats under numbers that no tape would hold. Reading its source also showed that the parser trusts
BodyLength, negative ones included, that integers wrap, and that timestamps may not have microseconds. Hence `Framer` and
`Fields`.

**A bug.** A resent order that was too old to be sure of came back as *Rejected*, which is false if its first copy traded and
has been forgotten. The door asked for the request's fate to tell the cases apart, but funds had just remembered the `stale`
rejection of this very copy. A session test found it. It is now a BusinessMessageReject, which says nothing about the order.

**Another.** `chaos random --door all --rate 300000` on 8 cores showed tens of thousands of FIX orders that rested after their own
cancel. Under overload an order was refused and its cancel accepted. The session moved before the refusal reached the tape, so
the order was resent, and accepted. Holding each cancel until its target's answer is on the tape would stall the session for two
commits whenever one follows closely. Remembering refusals would cost most when funds has least to spare, and would miss those that the
gateway makes. Funds instead remembers the target that a cancel misses, and refuses a resent copy of it.

**Speed.** At 100,000 messages a second, timed alternately with the [usual command](figures-0.2.0.md#fix):

| Version | p50, ms | p99, ms |
|---|---|---|
| One block in flight | 4.4, 3.8, 4.0 | 12.5, 11.0, 12.5 |
| Four in flight, rarer restatements, a core for each busy thread, and less allocation | 3.1, 2.6, 3.0 | 11.1, 8.7, 11.1 |

One message in twenty comes in a burst of a thousand, so the p99 is about the time that such a burst takes to drain. In a profile of
the sessions' threads, the engine's building and framing took about a quarter, its parsing a tenth, and finding orders a tenth. The door still
allocates about 1 KB for each message, mostly labels and `OrderState`s, which brings about five young collections a second.

## Passing a burst on in parts

Each stage took a whole burst before the next began. With reads of a limited number of messages and writes of 8 KiB, the p99 at 100,000 a second
through one gateway was 17.5, 12.3 and 12.2 ms, alternating with 15.4, 13.5 and 13.6 before, on an idle Zen 3 host. The first pair ran while the
virtual cores waited for their host's. It was kept for the other two.

## The standard's test cases

Fields were checked only as the venue read them, so an order passed with no `TransactTime` or with a nonsensical one. Philadelphia's parser
also takes any byte of a tag for a digit: `3>=7` was a price. A parser of our own replaced it and the masking of data fields that it had needed. A list
of the fields that matter would have missed the next input of the kind, so every message is now held against QuickFIX/J's stock dictionary, read
as a resource. The expected answers were taken from QuickFIX's acceptance scripts. One differs: they ignore a tag that is no number as garbled, but with a
right checksum it would come again with every resend, so it gets a Reject.

## A refused Logon

Reading a tape used to fence its writer, so a Logon was judged only after it had cut off the connection that had the session. Keeping the sequence
number in funds would let funds judge, but then funds must understand tapes. The gateway now reads the tape without fencing, judges, takes over,
and reads what was added meanwhile, for one more commit at each Logon. The refusal is numbered 1 and not recorded. With the next number, an
engine would count it and then find the real Logon's reply too low.

## In the simulator

The sessions got their socket and thread through two interfaces, and an independent engine drives them. The first 250 seeds found two bugs that
had been there since the first release.

- Seeds 54, 169 and 213: a drop copy that was catching up lost fills. An id had been used again on another shard, whose events came first, and the
  first order's end then removed the second's row. Rows now know their pair.
- Seed 242: each garbled message inside a resend cost five seconds, until the timer asked again. An early copy now brings the request at once.

## A long tape

On 4-core machines, sessions whose client read everything were logged out as `too_slow`. A confirmation is a message like any other, so it waits behind
the orders that the client has already written, and 65,536 of those can cause more than the 32 MiB that might be unconfirmed. Reports had no brake at all:
a session that was catching up took a second's worth before it sent anything.

| Option | Verdict |
|---|---|
| Stop reading orders | No. The confirmations are behind them, so it never ends |
| Go on reading, and refuse the orders | No. Each refusal is a message on the tape |
| Trim without confirmations | No. A report that was lost with a connection could not be resent |
| Keep the passed messages among those that came early, by number | No. A reset of the numbers would overtake them |
| **Stall, and read ahead into a bounded queue** | What does not fit is dropped, and FIX's own resend brings it again |
| For reports: stop reading the gateway's socket | No. Pings and the timers' renewals share it |
| **For reports: discard them, and subscribe again from the cursor** | It is the path of every failover |

The simulator runs sessions with a limit of 512 bytes. Its first two seeds showed that a resend could itself be dropped, after which the gateway waited
five seconds to ask again.

## An order without the extra commit

The ledger does not say which session placed an order, so after a gap only the tape tells a session's orders from others of the same account. The
log must therefore never have an order without the tape's record of it, and 0.3.0 waited for that record's commit.

| Option | Verdict |
|---|---|
| Send both at once, and learn lost ids from the client's resend | No. An engine that fills the gap never names them |
| Put the session in each trade of the ledger | No. Bytes for every resting order, and a change of derived logs |
| Have funds hold the orders until the tape has caught up | No. Two connections race, so most would wait, and be copied |
| Rely on the order of one connection | Not enough. An append can fail, as when another gateway has taken the tape |
| **One connection, and a condition before the orders** | Funds ends the attachment unless the tape is sealed that far, and the client resends as after a failover |

It works within one log, so an order for another partition than the tape's still waits. At 100,000 a second, alternately on one 32-core host whose
cores were kept waiting by other tenants, p50 / p99 were 15.4 / 47.7 and 3.3 / 10.2 ms with it (`9c07a5ee`), and 10.3 / 26.3 and 5.8 / 15.7 ms without (`1cc19e00`).
Each first figure was its cluster's first run. That is too few runs, and too noisy, to put a size on the gain.

## The session's thread, and its heap

At saturation a message cost its session's thread about 12 µs on a crowded host. Building and framing through Philadelphia's message took a quarter, so `Wire`
now writes bytes, and numbers go eight digits at a time. The rest of the profile is flat.

The thread was not the limit that I took it for. Offered 300,000 a second on two gateways, FIX answered 197,000, with its threads at three quarters of a core. A
gateway spent 1.1 s of 4 in collections: each session admitted 65,536 requests, and all of them were copied. A larger young generation alone made it worse, with
pauses of up to 600 ms on a crowded host. A session now admits 8,192, and the rest waits in its socket.

## A crowd

With 10,000 connections a gateway collected five times a second, for 24 ms each. Without `Unsafe`, Netty makes a buffer object for each read and write; with it the
gateway allocates 1.5 MB a second at 100,000 messages a second. On a crowded host one run never settled: it had 296,000 reconnects, and the gateways spent most of their time on
catching up subscriptions. An impaired gateway drove all its clients to the other within 30 ms, so they now wait a random part of its pace. The next run, with both changes and cheaper
catching up (`758ca099`), had 24 reconnects. Which change did that is not known.
