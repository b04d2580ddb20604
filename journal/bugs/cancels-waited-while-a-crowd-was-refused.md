# Cancels waited while a crowd was refused

**Found by** a model tester, on real processes. 4,000 connections on 100 keys went on sending while orders were refused as `disk_full`, and another key's cancels took up to 31 s.

It had three causes. Each row adds to the one before, in one run of 70 s on a crowded host.

| Change | The slowest cancel | Requests forwarded, and refused, in millions |
|---|---|---|
| [No resends by a timer](crowd-never-recovered-from-a-backlog.md) | 15 s | 22 and 2.3 |
| Keys are [rationed](../backlog-at-the-sender.md) under the log quota too, and a hold outlasts a serving. The leader reads on between servings | 3.8 s | 24 and 2.4 |
| The waiting connections are listed once for a serving, and not for each of its 512 rounds | 0.46 s | 6.2 and 4.3 |

Under the quota each connection could have 16 KiB waiting, which for a crowd is twice the whole queue, and holds lapsed during a serving. The listing cost a serving two million look-ups.
The copies in the first two rows were probably from clients that were cut off or changed gateways while the leader was silent. That was inferred, and not counted.

**Left.** A connection that itself logs refusals beyond its part waits, with its cancels. One that sent 50 orders a second did for over 17 s in the last run.

**Tests.** `InboxTest.underAQuotaACrowdThatKeepsToItsGrantsNeverOverflowsTheQueue` and `ApiTest.aHoldOutlastsALeadersLongTurnButNotItsLeader`. The listing changes only a cost, and has none.
