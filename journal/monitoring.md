# Metrics, the console and the bucket

## Serving metrics

Forty matching processes may start at once, so whatever serves metrics is paid for forty times at the worst moment.

| Option | At start | Against it |
|---|---|---|
| The JDK's `HttpServer` | 92 to 195 ms in a bare JVM with no start-up cache, on a busy machine | It cannot adopt a bound socket, so it cannot be put off until the first scrape |
| Netty's HTTP codec | Not measured | It shares call sites with the loop's own links, which the compiler would then see with two kinds of traffic |
| A `ServerSocket`, and a thread for each connection | 2.8 ms, with the cache | A request line parsed by hand |

The last won. It reads only a bounded head, answers once and closes. Prometheus's own library writes the format, and is
loaded at the first scrape.

Nothing is counted that the state already knows: requests and trades are the sums of the pairs' sequence numbers, read when
somebody asks. A replaying twin leaves them out, or Prometheus would see a reset followed by the venue's whole history.
Refusals are counted where they are decided, which is off the plain order's path.

Latency was the one figure that needed the hot path. The age of an entry's stamp would be free, but compares two hosts'
clocks and misses the wait for a leader. A single timed request at a time would record a stall as one sample. So a gateway
keeps up to 256, and never evicts a young one. The price is a multiply and one look into 2 KiB for each result.

Lag compares watermarks, not clocks, since an idle cluster writes nothing. With real scrapes 15 s apart, a healthy cluster
showed 10 s of it, which is why the alert starts at 60.

## The console

It asks the processes over the cluster's own links, so it needs no second port opened between hosts, and amounts never
reach the port that has no key. The browser keeps the charts' history: the gateway then does nothing while nobody watches,
and the charts outlast it.

## The bucket

The archive already spoke to a `Disk`, so the bucket is one: a file is staged locally, and a rename is the upload. The
client is aws-lightweight-client-java, 88 KB with no dependencies and no credential chain.

- It uploads only whole arrays. Here a large array goes straight to an old generation that is never meant to be collected,
  so a segment is streamed to a presigned URL instead, under a signed MD5.
- SeaweedFS answered those with `MissingFields`. The library leaves the semicolons in `X-Amz-SignedHeaders` unescaped.
- The first version had one lock and one 4 MiB window, which suited the archiver alone. The ledger's index added scattered
  small reads from two more threads. Now each thread has a window that grows only while its reads are in order.
- The test of racing twins once failed with a 500. `curl` got the same from a fresh server, which makes buckets 13 s before
  it can store an object. The fixture now waits for that.

At 30,000 requests a second with the funds log archived, the server was stopped for about 40 s, and a funds member and each
settlement twin were killed. Nothing was refused, the checker found no violation, the backlog drained, and the audit passed.
