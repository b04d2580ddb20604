# What a gateway and funds take on trust

## A client's cursor

A block that is read from a position takes that position for an entry's start, and a CRC is no secret, so a label could pass as an entry. A cursor
from a client is now proven by walking its segment from the start, up to 16 MiB on a worker. Signing cursors would have broken stored ones. Proving every
subscription would have made each shard of a replay storm read up to 64 MiB of the funds log first, for positions that come from its own snapshot.

## The lease

Funds checks the key of all that it answers. Reports, logons, history and the console rest on the gateway's copy, so they need a lease: 2 s from the
moment the gateway asked. Followers renew it too, since the link to a flooded leader can hold seconds of requests. A lapse holds reports back and
closes nothing, or a pause of 2 s would drop 10,000 connections. The price is that a gateway cannot tell a cut from an outage: while partition 0 has no
majority, the console and market data answer `not_ready`.

## An order in flight when its timer fires

| Option | Verdict |
|---|---|
| Refuse the key's orders for the account until the timer is set again | No. A program that lets a timer fire, and then trades, would stop working |
| End the session's attach | No. A client that was only paused would resend its stale orders |
| A deadline on every order | No. Bytes on the hot path, and clocks that must agree |
| Fence the session until its client answers a notice, behind all that it had numbered | **Chosen.** Two words for each session, and no clock |

Fencing all of the key's sessions was weighed later, and not built. A client that sets no timer need not know the notice, and would be refused for good. And an HTTP order
that is delayed on its way to the gateway is in no session yet, so only its `valid_until` can stop it.

A fence names one account, or all once several timers have fired, which bounds the state. Only a live client can notice, for one round trip.

## A key's orders

An order's record had 16 bits spare beside its pair, which now hold a small number for its key. An index by key would have cost every order, so
`key cancel-orders` sweeps the table. Revoking does not cancel by itself, since firms change keys with orders resting.

## An unknown pair

Asking funds before rejecting a pair made the answer right at that moment, and nobody remembered it. The door now sends the request, with a checksum of the name in
place of the pair. Funds refuses it if it lists that name, and otherwise keeps the rejection. It also keeps its place among the session's requests.

## Fuzzing

Jazzer found nothing in 1.4 million inputs to the web door's operations, or in 1.2 million cursors. Damaged client messages found nothing in funds, shards or
settlement. A funds body that no leader wrote stopped its member, rightly, but with a bare exception: it now names the batch.
