# The commands, the tests' time and upgrades

## Deposits

Ten million deposits took 13 s. The guess was parsing; that was under 3 s. A profile of the funds leader showed 39% in splitting hash
buckets, one dependent cache miss for each record moved.

| Change | Outcome |
|---|---|
| Touch the records of the next 16 buckets before splitting them | Little: 14.3 s of the leader's CPU against 15.0 s, on a host four times oversubscribed |
| Also fetch a deposit's account ahead, and issue the loads for splits closer together (`funds: overlap more of a deposit's cache misses`) | The leader's thread takes 7.8 s, on a host three times oversubscribed. A quarter of its samples are those loads, and 13% the splits |
| Split the text on a second thread (`cli: split CSV text on a second thread`) | Splitting had been half of the time before the first row left |
| A young generation of 64 MiB for the command | Not taken. Reading the file alone spent 0.5 to 0.6 s in the kernel, against 3.1 s, but the whole command only 1.1 s against 1.8 s, and a busy host showed no gain |
| Hash the rows while reading them | Not built. The hash takes 0.25 s |
| Send rows before the file has been checked | Not built. A bad last row must leave nothing moved |

For `balances`, funds, the gateway and the client took turns, each idle for the others. The client now asks for the next page before it
uses this one: 3.1 s on a busy host, against 6.1 s.

## Files as people save them

Some 250 variants of the four kinds of file (separators, encodings, titles, number styles, stray text) gave no misreading and no crash.
The one ordinary form that was refused was an exponent. A spreadsheet writes `1.23457E+11` after dropping digits, so most stay refused;
`1E-08`, the usual spelling of a small lot, is now read.

For 0.6.0, files of orders with quotes and stops, transfers, pairs, assets and a key were written again in 282 ways. None was seen to be misread, though for pairs and assets only acceptance was compared, and not the values.
[One refusal was wrong](bugs/csv-quote-refused-as-ambiguous.md). Exponents such as `1.2505E+03` stay refused, since a spreadsheet may have dropped digits.

## Seven commands beside 0.5.0

Seconds for 0.5.0 / `8c5fb92b`, by that commit's `cmds.sh`, on an idle 32-core machine, in a cluster without its warm-up. **It is one run each.** The orders, replaces and cancels are skewed over accounts and three pairs.

| | 37 accounts, 900 requests | 410,000 accounts, 4.3 million requests |
|---|---|---|
| `deposit`, four assets each | 0.88 / 0.74 | 3.58 / 3.11 |
| `send --speed max`, with reports | 0.90 / 0.95 | 9.54 / 9.62 |
| `balances` | 0.78 / 0.65 | 1.37 / 1.35 |
| `audit` | 1.48 / 2.06 | 7.08 / 7.63 |
| `history` | 0.73 / 0.78 | 1.10 / 1.37 |
| `backup --to` | 1.57 / 1.67 | 2.05 / 3.24 |
| `restore` | 1.10 / 1.35 | 2.17 / 2.91 |

The worst gap is the large backup's. It was neither profiled nor closed.

## New columns come last

`send --reports` always has all its columns, and a new one goes at the end. An option for them was tried and dropped: a header is written before the run shows whether a fee class or an auction will need one.
`orders` has had the same six columns in every release, and scripts compare its output whole. So it has those of `--stop-prices` by default [only if an order fills them](bugs/orders-showed-a-stop-as-resting.md).

## The tests' time

Tests start hundreds of short-lived JVMs, whose optimising compilers took half of the time on two cores. Under 12 cores they now run
without it, except the simulator, which runs long enough to repay it. From 12 cores, several of the command line's test classes run
at once, each with ports of its own.

On two cores shared with other work, `kestrel test` from an empty Maven cache still took 22 minutes, and 34 of CPU time. The largest parts were
`BenchAndChaosTest` (332 s), `RunbookTest` (228 s) and `SeedsTest` (182 s). The tests' processes start without the JDK's start-up cache, which
needs a class path of jars; that was not tried.

So the plain command now leaves out long simulations and most real clusters. We guessed that this would be enough, but it still took 21.5 minutes
of CPU time, on a crowded host. The build alone, there, with two processors:

| Step | CPU seconds |
|---|---|
| Format check | 30 |
| Compiling | 38 |
| Compiling with Error Prone, quick compiler only | 450 |
| The same with the optimising compiler | 587 |

Javac loads Error Prone anew for each of some sixty compilations. The plain command therefore runs it on main code only, and leaves five more
classes to `--all`. One compilation of all sources would be cheaper still, but needs a module that repeats every other's dependencies.

The port lanes had never worked: Maven made the fork's number empty. Two clusters that took the same ports showed it.
Two more clashes came later. `partition add` lost a port between choosing and binding it, probably to a cluster that had no lane, so the lanes now lie below the usual range.
And two test classes, once split from one, ran the same sample side by side on the ports that its log fixes. They now take turns by a lock.

## Upgrading from 0.1.0

The links kept their version although a gateway could now send funds a request marked `resent`. No test runs two releases together, so
it was tried by hand, under the old release's `bench`.

| Way | Outcome |
|---|---|
| `restart`, which takes funds last, under FIX traffic | A new gateway's first resent order stopped the old leader, and then its successor. The cluster stayed down |
| `restart` with the gateways last | No violation, and a gap of 1.3 s. But nothing holds several hosts, or a supervisor, to that order |
| **A new version of the link, so that `restart` refuses; then `down` and `up`** | A gap of 7 s, after which every client went on and the audit passed |

Any change to a message between processes therefore needs a new `Handshake.VERSION`.
