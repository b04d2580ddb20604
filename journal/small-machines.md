# Small machines

Figures are result p50 / p99 in ms at 300,000 requests a second, from single runs of 10 to 20 seconds, mostly with 200,000
accounts, on the machines of [the manual](../docs/machines.md). Repeats differ by 15% at the median and by more in the
tail, so they rank options only roughly. The floor was 4.5 / 10.5.

## Pacing

On one host every turn writes what it has. Here a leader then sends 12,000 packets a second, and the tunnel takes more CPU
than the process. With 2 cores each and no pacing, the result was 27 / 312.

| Small layout, 4 cores | |
|---|---|
| No pacing, two runs | 7.1 / 17.3 and 7.1 / 15.4 |
| Each link at most every 1 ms | 7.5 / 14.1 |
| An eighth of the round trip, and 0.5 ms between batches | 5.1 / 11.4 |
| A quarter of the round trip, stretched beyond three busy links (kept) | 4.9 / 11.7 |

| A machine for each shard | |
|---|---|
| Stretched beyond three links (kept) | 7.3 / 50.6 |
| Beyond one and a half | 8.6 / 24.6 |
| Three, with faster state machines and 2 million accounts | 6.6 / 13.5 |
| The same with huge pages for funds | 7.0 / 15.1 |

A fixed gap is paid at each of six hops, and would be wrong on a fast network. Timing the write does not find the cost,
which falls in the tunnel's process. The kernel's round trip does, and needs no setting. Pacing lives in the runtime,
below the protocols, so clients get it too; the simulator sees it as any other delay.

The wrong guess was that packets also made the venue layout's tail. The acknowledgement had the same tail, and the
leader's profile showed 47% of its Java time in table look-ups.

## Few suppliers

Forty processes that hold two shards each form a ring, and 20 of them cover every shard. Each consumer finds such a cover,
and the next consumer the other half. Consumers that preferred the leader also all fell back on the same follower, which
then served two thirds; they now split. Both went in together with pacing, and were not measured apart. On three matching
machines the cover is uneven: one sends 36 MB a second, one 16 and one nothing.

## TLS

| | | The generator's own lag, p99 |
|---|---|---|
| None | 4.8 / 9.9 | 0.1 |
| BoringSSL (kept), two runs | 4.9 / 11.7 and 5.6 / 14.6 | 0.2 and 0.1 |
| The JDK | 5.7 / 16.4 | 7.0 |

The providers are within the noise of each other at the median. BoringSSL is kept for the tail, and because it needs no
warming up in a process that has just restarted. Only the cluster depends on it and on Bouncy Castle, which makes the
certificates; the client gains no dependency. Client certificates were left out, since each connection already proves a
secret, and tools would each need a key.

## Not tried

Sending each message along two paths, and shards that order their own input, are neither built nor measured. Two paths
would double the packets of followers and gateways, and would not touch the tail seen here, which arises in the leader.
