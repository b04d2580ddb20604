# The benchmark's record took a right `overtaken` for a violation

It was the benchmark's fault, and not the venue's.

**Found** by `chaos random --door fix --rate 20000 --accounts 20000 --shards 2 --seconds 45 --seed 41`, on a crowded host. It ended with 304 violations, all like "was rejected as overtaken, but nothing had named it".

**Cause.** Both twins of a shard were down, so orders were refused. The sender tries a refused order again unless it has cancelled it. When the shard came back, a replace of such an order could be accepted first, and end `too_late`.
The venue marks every request of FIX, HTTP and WebSocket [once](../../docs/controls.md#once), so it then rightly rejects the order as `overtaken`. But the sender recorded each request as it had made it, without the mark,
and the checker allows that rejection only for a marked order that a marked request has named. By reading, 0.6.0's benchmark has the same fault.

**Tried.** Commit `6e352642` put the mark on replaces, and on requests that are sent again. The command above then had 302 rejections and no violation, which confirms the cause.
But `ChaosFaultsTest` failed with it after a gateway's death: the checker allows `not_received` for a marked request only if it has seen a retry, and the APIs' clients resend without recording that. So it was taken back.

**Fix.** The record has those two kinds of request as marked *by their API*, and the checker allows `not_received` for these, as it always has for a request without the mark.
To mark every request would cost the checker a row for each, which at the peak is about a gigabyte a minute. `ControlPromisesTest` has the case, and a rejection that nothing had named still fails.
