# `send` ignored a replace's `tif` and `type`

**Found** by a model tester that compared replaces across the APIs.

**How it showed.** A `replace` row with `post_only` took liquidity. Rows with `ioc`, `fok` or `market` were applied and rested. In Java the same requests end as `would_cross` and `bad_tif`.

**Cause.** `OrderFile` read those two cells only for new orders.

**Fix.** A replace carries both, and is judged as in every other API. A mass cancel or quote passed over them too, and now refuses the file, as it does for a side or a price.
A replace's `side` is still not compared with its order's: the request has none, and a file need not hold the order.

**Tests.** `InputFilesTest.aReplaceHasItsTypeAndTif` and `aTypeOrTifThatWouldHaveNoEffectRefusesTheFile`.
