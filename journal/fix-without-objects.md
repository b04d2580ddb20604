# FIX without objects

The goal is 300,000 FIX requests a second through one gateway of four cores. On the manual's machines a request cost a FIX thread about 10 µs, so two gateways carried 190,000.
The aim was 3 µs. **It is missed:** the thread now takes 0.68 of its former time on the default traffic, and 0.78 to 0.90 on other kinds. It makes a fifth of the garbage.
Every byte that firms and funds get is what it was, so no format has changed. [Earlier](flat-fix-session.md) [attempts](fix-at-the-peak.md) had left a profile with no method over 4%.

## The rig

Runs of a whole cluster on a shared host differ by more than any one change gains. So `verify/bench/time-fix` records all that one FIX thread gets, from firms and from a simulated venue, and plays that to the thread again in a JVM of its own.
The thread is deterministic, so it sends the same bytes, whose digests it prints. The rig leaves out the sockets and the hand-over from the gateway's loop. In a profile of a real gateway those were a fifth of the thread, and the rest had the rig's proportions.

The ratios below are from a first version, which let builds take turns of 20,000 requests on one tape in one JVM. Two copies of like code differ by up to 4%.
The host was a Zen 4 with up to three times as many busy threads as cores. **Its times are inflated, and they moved between 3.8 and 7.6 µs for one build,** so only the ratios hold.

## Where the time goes

The least is estimated from the bytes: 190 in, 300 out, 75 stored, 1.55 hashes, and three visits to a row. The shares are from profiles of the default traffic, of which the earlier had the options of 0.7.0.

| For one request | The least, ns | Before, % | After, % of the former whole |
|---|---|---|---|
| Framing, parsing and the session's checks | 100 | 10 | 6 |
| Names, terms and the sent order's row | 200 | 29 | 13 |
| The write-ahead queue, the client's window and its encoding | 100 | 8 | 6 |
| Funds' answers | 30 | 4 | 3 |
| Events: decoding, the row and the stored report | 300 | 28 | 24 |
| Reading that report back, and rendering it | 250 | 15 | 11 |
| Sealing blocks, and the rest | 50 | 6 | 5 |
| In all | About 1,000 | 100 | 68 |

## Each change

| Change | Time, as a share of the build before | Garbage, bytes |
|---|---|---|
| Before | | 1,395 |
| **Names as bytes that carry their id** (`ClOrdId`, `OrderImage`, `RecentIds`). A stored report leaves out an id that its name gives, so that name was hashed again to store it, and again to send it. An event's name passed through up to four strings | 0.93, on another tape | 700 less |
| **A short way for usual requests** (`UsualRun`, `UsualRequests`). Up to 24 messages of known shapes are parsed and hashed in a row, their buckets and rows are fetched together, and each then goes from its bytes to its row and its request | 0.82; with the above 0.76 | 283 |
| Reports are rendered in place behind a kept header. Answers and events find their row by the request's number. Ended orders enter their map 32 at a time, and pairs share their steps | 0.90 to 0.95 | 285 |
| Of those two, fetching rows ahead and finding them by number | 0.93 | |

| Traffic, with a gateway's present JVM options | Time | Garbage, before and after |
|---|---|---|
| Default, 4 sessions, ClOrdIDs of 20 characters | 0.68 | 1,395; 285 |
| Heavy trading, with numbers as ClOrdIDs | 0.78 | 1,153; 370 |
| 10 sessions at 10,000 a second each, with 44 random characters | 0.78 | 2,323; 945 |
| 200 sessions at 1,000 a second each | 0.90 | 2,054; 977 |

A recording with 2 million accounts did not fit in 14 GiB. The thread keeps nothing for an account.

The short way declines whatever it is not sure of, before it has changed anything, and `OrderEntry` then takes the message as ever. So it words no reject, and knows nothing of retries, stops, expiries or market orders.
It takes any fields that only describe an order, such as parties, which answers the earlier objection to a second parser. A declined message costs part of one more parse, which was not timed.

### That the bytes are the same

- On all four tapes, the builds before and after these changes had the same digests, of what firms got and of what funds got. The latter includes the session's store.
- `FixUsualRequestsTest` sends the same hostile traffic to two simulated venues. One gets a `DeliverToCompID` in each message, which changes nothing but keeps it off the short way. The firm's messages and every log must agree.
- `ClOrdIdTest` holds the bytes against the strings that earlier releases hashed and stored.

## The compiler

Five JVMs played one tape while their threads shared one core, so that they met the same neighbours. Gateways have since got options between these.

| Options | ns a request | Seconds of the optimising compiler |
|---|---|---|
| Trap limits of zero, as in 0.7.0 | 6,860 | 18.3 |
| With `InlineSmallCode=1000` and `FreqInlineSize=100` | 6,970 | 11.0 |
| With 600 and 70 | 7,610 | 9.3 |
| The JVM's usual trap limits | 5,590 | 19.9 |
| Those, with 600 and 70 | 6,350 | 9.2 |

A warm-up lasts 9 s at most, which is why gateways went on compiling under their first traffic.

## Tried, or weighed

| Option | Why not |
|---|---|
| **Another hash than SHA-256** | The hash is the `OrderID` that firms see, the id by which other APIs name the order, and the key of funds' receipts, so a retry across an upgrade needs the old one. With a weak hash anyone who may trade an account could make two names collide at will, and have the second refused as a duplicate. Hashing was 7% of the thread, and is under 2% of that now |
| Fetch rows again ahead of answers and events (`c8b70a203`) | 0.97 to 1.01, in five runs. The second fetch costs about what it saves |
| A pool of slots for the client's window, so that a new request gets a warm one (`4c1251a03`) | 1.02 and 1.11 |
| Keep a report's rendered bytes until it commits | By the profile it would spare the reading back, 3.6%, and add a copy. A report can still change after it is stored, when its order rests, and resends would have another path than first sendings |
| Restate the table more seldom | With four sessions, restated rows and sent orders are 19 of the store's 75 bytes a request. Halving that doubles what a session must load when its gateway is lost |
| A cheaper hand-over between the gateway's loop and the thread | It is already a parcel of frames within the process. In the real profile it was under 2% of the thread, and waking up 4% |
| Closer blocks, or no second commit | Not changed, and not timed again. The two waits for a block were [0.7 ms of a median of 9.3](fix-at-the-peak.md#the-slow-requests-hop-by-hop), and small blocks are dear: the tape of ten slower sessions sends funds 281 bytes a request, and not 149, in part for its longer names. Without the second commit, a report's `MsgSeqNum` would not survive its gateway |

## Wrong guesses

- That three hashes and 700 bytes of garbage were a quarter of the time. They were 7%.
- That the client's window churned, since it made half of the garbage that was left. The first recordings had 400 matching processes by a slip, whose lag made the window grow and shrink. With four it makes none.
- That less inlining made the code faster. Five JVMs on different cores said so, by a fifth. On one core it is slower.
- That reading the clock once for a run of messages could do no harm. A slice whose time was over then took 24 messages, and `FixTurnsTest` caught it.

## What stands in the way

1. **The profile is flat again.** Events are over a third of what is left, in the client's decoding (6%), two records and a row for each. Misses on rows and buckets are 12%, and no other method has 3%.
2. **A request is copied and coded five times in this thread:** into the write-ahead queue, into the window, to funds, back from its event, and through the store. Reaching 1 µs would take a session that keeps one buffer for all those, and so its own client of the binary protocol.
3. **Slow sessions cost twice as much.** With 200 of them every request has blocks to itself, and finds its session's state cold. Sealing and calls are then a fifth.
4. **The gateway's loop** took 2.2 µs a request in a real run at 150,000 a second on the crowded host, and its three FIX threads 8.8 together. At that price 300,000 a second need 3.3 cores before any garbage or TLS. That was not run.
