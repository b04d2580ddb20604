# Settlement and the audit

## Postings are expanded, not stored

A trade has up to six postings. Storing them would repeat each account, asset and amount. The record holds each once and
the reader expands it, so it balances by construction and needs no listing to be read. An hour of AAPL takes 39 bytes a
trade, both orders' terms included. Since such a record cannot fail to balance, the audit's real checks are that its
amounts follow the pair's terms, and that the postings add up to the balances of record.

## Settlement's speed

One thread of a shared 32-core AMD EPYC host, 2 million accounts with five assets each, 20 requests to an entry, the
machine alone without its frame:

| Traffic | ns a request |
|---|---|
| Ten accounts send 80% | 125 to 190 |
| Accounts uniform, cancels soon after their orders | 370 to 400 |
| Accounts uniform, cancels of any of 3 million orders | 530 to 870 |

Draining 360 million requests in a minute allows 167 ns, so only the first row is near it. A request makes about one
balance lookup, which for a cold account is two dependent cache misses. Looking keys up in groups would overlap them, but
a shard's entry often holds only a few requests, so the groups would have to span entries. That is not built.

## Comparing services that never stop together

| Option | Against |
|---|---|
| Compare only when nothing is in flight | A venue that trades is never audited. |
| A marker that makes all services report | It is a coordinated checkpoint. |
| **Rebuild each service at one stamp, in the auditor** | It needs the memory of all of them. |

At any stamp funds is behind the shards by its feedback. Its log says exactly how far, so the auditor reads the shards'
logs and the ledger from those cursors, adds what it finds, and then demands equality to the unit.

The ledger's postings are compared with the balances through one weighted sum per asset, not a second table, which would
take another 460 MiB. The price is that a mismatch names the asset and not the account.

## Found by running it

- Snapshots were first fetched when the replay reached them, one after another, and that was most of the funds replay's
  time. They are now digested beside the replay.
- A new snapshot replaced the one that an audit was about to start from. The retry began at the newest snapshots, and so
  passed having replayed nothing. The first retry now reaches as far back as the first try.
