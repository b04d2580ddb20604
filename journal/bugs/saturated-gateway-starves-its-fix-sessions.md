# A saturated gateway starved its FIX sessions, and kept its clients beside an idle one

**Found** in a model's runs of 0.7.0 on the manual's eleven machines. Through FIX alone some pairs had no result for 20 s. With every API, the backlog of a gateway's loss stood for six minutes.

**Shown on one host** by `verify/bench/small-gateways --cores 1 --seconds 15 --warmup 8 --init '--shards 2 --set own_cores=0 --set failure_timeout_ms=2000' -- --door fix --connections 40 --rate 100000 --accounts 100000`.
Each was one run on a crowded host, and `bench` changed between them: it now holds a full connection's requests back without blocking the others.

| | Answered a second | Reconnections | Longest gap |
|---|---|---|---|
| Before | 11,176 | 91 | 13.4 s |
| After | 54,613 | 0 | 1.8 s, behind a backlog of 14 s |

| Cause | Fix |
|---|---|
| Each reply to a session's block ran the session's whole turn, which read 48 more messages and sealed another block. It also queued a second turn. So a busy session had dozens of turns in each of its thread's, which then took seconds. Clients took that for silence, and logged on again | A reply only wakes the session. Sessions take [turns of limited time](../fair-turns.md) |
| A Logon parsed its session's store in one go: 200 ms for 4 MB, for which the thread's other sessions waited | It is parsed in slices |
| A gateway of four cores had one thread for each API | It has three, and deals connections by load |
| Nothing brought the clients of a text API back to a gateway that had returned | A saturated gateway sends WebSockets there. FIX sessions stay where they are |

**Still open:** with every API at the peak, the backlog of a gateway's loss does not go on those machines. [The design's entry](../fair-turns.md#clients-of-a-gateway-that-has-come-back) has that run.

**Wrong guess:** that the second queued turn was the cause. With only that mended, sessions still had gaps of 21 s.

**Tests.** Two cases of `FixTurnsTest` were seen to fail with a reply running the turn. `FairTurnsTest`, `ThreadLoadTest`, `RoomTest` and `SheddingTest` test new code, so there was nothing to run them against.
