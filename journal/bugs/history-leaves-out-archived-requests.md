# `history` left out requests that the archive had

**Found by** a model tester that had not written the code, on real processes. No release had it.

**How it showed.** Once the shard's log was trimmed, an earlier order under a reused id was left out in silence, and so was a cancel that came too late. A cancel that was asked for by its own id was denied,
as was an order that had been placed before `--from`.

**Cause.** To be quick, the archive was not searched if the shard's log or the ledger showed the order. And the search knew a cancel only by its target.

**Fix.** The whole archive is searched, unless `--from` or `--to` narrows that and finds the order; the answer then says so. A cancel or replace is found by its own id too.
The first fix did that only for funds logs under 512 MiB, and beyond that still left a reused id out, with a warning. No size decides anything now.

**Test.** `OrderRecordTest`.
