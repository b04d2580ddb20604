# One key's failing `fok` stops stalled a shard

**Found by** a model tester, before stops were released.

**How it showed.** A key with default limits rested 90,000 asks, and placed 10,000 `fok` stops that each fell a lot short. One trade triggered them, and the shard's other pairs waited for over a minute.

**Cause.** Funds paces a `fok` as it comes, by the orders that it could meet. It cannot know what a stop will meet, or when.

**Fix.** The shard bounds what stops look at in vain, by logged time: see `FailedFokBudget`. A stop may always look at 256 orders.

| Not taken | Why |
|---|---|
| A bound for each cascade | Each of 10,000 small trades can trigger one stop |
| A bound for each account | A key may have any number of accounts, and a shard does not know keys |
| Few `fok` stops for each key | Most quantities have enough lots to meet 100,000 orders, so a broker could have about ten |
| Sums of lots in the levels' tree | A `fok` can also fail at an order of its own account, however deep |

**Cost.** While one key uses the allowance up, another's `fok` stop that needs over 256 orders ends as `work_limit`.

**Test.** `StopRulesTest`.
