# Fee classes, rebates and firms

## The problem

Makers and retail paid the same fees, and a firm's accounts traded with each other. Both need a fact about an *account* at the moment of a trade.
But a shard knows no accounts, and the rules say that an order keeps the terms with which it was accepted.

## Where the terms are kept

These were judged by reading, and only the chosen one was built.

| Option | For | Against |
|---|---|---|
| A table in each funds partition | No limit on accounts | Operators' actions are decided by partition 0 alone. It would need a second kind, routed by account, and made safe across a split |
| **In the venue's configuration, as ranges** | Splits, restores, the standby and "every partition obeys once the command returns" all come with it | One message holds about 70,000 ranges, and each change logs them all again |

Keys already cover ranges of accounts, so a firm is usually one range. An account with no terms takes no room.

## How they reach the shard

| Option | For | Against |
|---|---|---|
| Funds sends each shard a table of accounts | An order with terms stays a plain order | Every order pays a lookup, each change goes to 40 shards, and no log says what an order was accepted with |
| **Funds stamps the order** | An order without terms is as it was. The record, the audit and the client all see the rates | An order with terms has a tagged block, which each reader allocates |

The stamp holds the rates themselves, and not the class's number, so changing a class needs no versions in the shard.
There a resting order's terms lie in an array by slot, which is touched only if a bit of the order says so.

In an auction, an order must find its firm's best opposite order however deep that lies. The heaps by account got a twin by firm.
One heap keyed by "firm, or else account" would have been wrong: an account that changes firm has orders under two keys, and they must still not cross.

## The rebate

It is in the asset that the maker *pays*, so it could not be a negative maker's fee. It is two more postings, from account 0 to the maker, after the taker's whole fee.
Netting it against the fee would have saved one, but funds merges a sweep's fills by price, and the fee account and the maker can be in different partitions. With postings of its own, no existing record changed.
A reversal does net it, so that a maker who has spent a rebate can still be reversed out of what comes back.

The ledger's trade holds both orders' rates. The audit works each fee out again from them, and its replay of the funds log checks each stamp against the configuration of that moment.

## What it costs

One run of `ACCOUNTS=200000 verify/bench/time-machines default 200`, with three builds taking turns in one JVM, on a host with seven times more work than cores. Times are shares of the build just before `9dfc876a`'s change.

| | Leader | Follower | Matching | Settlement | Reducing results |
|---|---|---|---|---|---|
| No account has terms | 1.05 | 1.02 | 1.03 | 0.92 | 0.99 |
| Every account has a class with a rebate | 1.18 | 1.24 | 1.43 | 1.23 | 1.57 |

The first row wrote the same bytes as before. Settlement cannot have become faster, so the noise is about 0.08, and a cost of a few percent is neither shown nor ruled out.
The second row is the price of leaving the plain order's shortcuts: the shard writes the request again where it would copy it, and readers cannot skim it. Letting both pass over a block of only these two fields is the next thing to try.

One `account set`, with its four encodings and a new index, took 45 to 127 ms with 70,000 ranges (419 KB), and 0.6 ms once warm with 10, on the same host. That is on the funds leader's thread.

## What went wrong

The gateway found the subscribers of a maker only at a trade. An order that ended because of its firm's other account follows no trade, so its `done` went to whoever had made the *last* trade.
The first test through FIX hung on it. It was on the main branch for four minutes, and in no release.
