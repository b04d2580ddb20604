# The benchmark's record took a right `overtaken` for a violation

**Found** by `chaos random --door fix --rate 20000 --accounts 20000 --shards 2 --seconds 45 --seed 41`, on a crowded host. It ended with 304 violations, all like "was rejected as overtaken, but nothing had named it".

**Cause.** Both twins of a shard were down, so orders were refused. The sender tries a refused order again unless it has cancelled it. When the shard came back, a replace of such an order could be accepted first, and end `too_late`.
The venue marks every request of FIX, HTTP and WebSocket [once](../../docs/controls.md#once), so it then rightly rejects the order as `overtaken`. But the sender recorded each request as it had made it, without the mark,
and the checker allows that rejection only for a marked order that a marked request has named. By reading, 0.6.0's benchmark has the same fault.

**Fix.** The record now has the mark on replaces, and on requests that are sent again, when they go through those APIs. The checker is unchanged. It now also holds such an order to never reaching the book after its replace was too late.
The mark is left off the other requests because the checker keeps a row for each that has it, which at the peak is a gigabyte a minute.

**Test.** None of its own: the case needs a replace to arrive between a shard's return and an order's retry. The command above was run again, with 302 rejections and no violation.
