# One key's search held up the feed, and everyone's market history

**Found by** two model testers.

**How it showed.** One read of a new account's fills, in an old venue, stopped custody's post-trade feed for 12 s, long after the client had gone.
And a read-only key that kept 32 calls for candles under way at each of eight gateways made every other key's tickers fail, and closed their streams.

**Cause.** A key's share was counted in each gateway. The twin had one line for all keys, ran each search to its end, and also ran those that had been given up. In an overload that was nearly all of them.

**Fix.** A question names its key, at its end, where 0.7.0 does not look. `SearchTurns` gives the worker to the key that has had the least of its time, and takes it away after 10 ms if another waits.
It drops a question when its connection closes or its gateway's patience is over. The two feeds have a worker of their own.

| Option | Why not |
|---|---|
| One question of each key in turn | A question takes from 0.1 ms to a second, so a key with long ones would still get nearly all the time |
| End the page whenever another key waits | The next page goes down the index again, so a crowd would only repeat its descents. And a closed order's terms would depend on who else was asking |
| A message that cancels a search | A new message for mixed releases, where the twin can tell the time itself |

At first a question was dropped only once its patience was over. In an overload the first of a line is then always about to expire, and its answer comes just too late. One that has waited for half of its patience is now not begun.

**Left.** A question about the market is one step, of up to 40 ms for a pair with a million trades at the ledger's unindexed end. So each other key that floods adds that much to a wait.

**Tests.** `SearchTurnsTest`, on a clock that only the searches' steps move. The planted bugs are `searches-in-order-of-arrival` and `abandoned-search-goes-on`.
In the testers' scripts the feed now takes 0.1 s, and the other key gets all 142 of its tickers, within 0.13 s.
