# The HTTP and WebSocket door

## Where it runs

The door could have run on the gateway's loop, with direct calls into its forwarder and subscriptions. That saves a
loopback hop each way, but puts JSON, TLS handshakes and strangers' input on the thread that every binary order
crosses, and needs a second copy of sessions and resends. So the door has threads of its own and is a client of the
binary protocol. Each thread carries both its HTTP sockets and its clients, so no request changes threads. What the two
still share is the heap: at 50,000 WebSocket messages a second the door allocates about 55 MB a second, which gave
that gateway a collection of 1.3 to 1.8 ms every 0.37 s.

Keys are checked first against a copy of the venue that the gateway hands over. Without it, each wrong key would have
cost the gateway's loop a connection and a logon.

Opening the port only once the gateway is live would let `up` return just before the first connection is refused. So the
port is bound at the start and accepts nothing until then; the kernel holds early connections.

## Resuming a stream

A cursor has a position in each of 40 shards, about 350 to 500 characters.

| Option | Cost |
|---|---|
| A cursor on each report | More than twice the report's own size |
| A shard and position on each report, and a cursor now and then | Every client must filter repeats after a resume |
| One message for a turn's reports, with the cursor after them | One cursor a turn, and the client keeps one string |

The last is used. The price is that a message can be large, since a cursor exists only between log entries.

## Resending

HTTP has no numbered session, so funds deduplicates by account and client order id. WebSocket could have exposed the
binary protocol's numbers, but those count in each funds partition, and a script would have to know which account is
where. It uses the same ids instead.

Ids alone leave a hole. A request that is held up in a paused gateway can be accepted after its second copy was refused.
For a stream, a named session closes it: the new connection fences the old one in funds. For HTTP nothing can, short of
`valid_until`, so the manual says that a refusal speaks only for its own copy, and the load generator's client behaves so.

A second hole appeared while writing that client: an order is refused, the answer is lost, its cancel is accepted, and
the resend then puts the order on the book after its own cancel. The rule is to ask for such an order's status.

## What a POST waits for

Answering with the order's first matching event would be handier. But the session behind a key's HTTP requests would then
have to follow all that key's accounts, on each thread, and a key for the whole venue would turn every binary order into
several more reports. A POST is answered when funds has saved it; `status` waits for matching.

## Bugs found

- Reading the code for bounds showed that one read of 64 KiB can hold 4,000 pipelined requests, each of which became an
  object and was answered in the same turn, all without a key. Pipelining now has a limit, and takes a turn for each
  request. A stream's operations, replies and errors have a share of a turn for the same reason.
- The load generator reused client order ids from run to run, which these doors answer as repeats. Runs through a door now
  start their ids from the clock.
- Caching every enum's words in `Words` broke the door: `Operation` asks for its own word while its constants are being made.
  The error was noted as a failed accept, and the gateway looked live with a dead port. Such an error now stops the gateway.

## Cost to a gateway's start

From a gateway's first note to "open to clients", 15 restarts took a median of 93 ms with the ports in the cluster file
and 90 ms without, in ranges that overlap (85 to 107, and 81 to 126). The door's classes are left out of the
ahead-of-time cache, which every process loads.

## Resending over a WebSocket

`chaos rolling-restart --door all` (seed 464653628) counted 673 refusals, where the runbook promises none. The manual had a client give up
an unanswered order once its cancel had been sent, because a resend might come after that cancel, and the load generator counts that as a
refusal. Funds already had the `resent` mark for FIX. JSON now has it too, the generator sends everything again, and the same seed has no refusal.
