# One key's crowd of connections slowed other keys' orders

**Found** by a model that read what [an earlier fix](slices-that-never-match-froze-gateways.md) had left, and staged it.

**How it showed.** With 4,000 WebSockets of one key on a busy account, another key's orders on that gateway took 316 ms, where they had taken 8.

**Cause.** A key was charged for copying events in the gateway's loop, which is the cheap part. Waking a connection costs about 30 µs across the threads of the sockets and a door, and a door takes about 1 µs to pass a report on.
Every event woke all 4,000 at once, and other keys' reports queued behind them. And each lookup of the account passed over every connection that was set aside, free of charge.

**Fix.** Frames beyond the key's free copies wait in their connections, which are woken in turn, 8,000 a second. Anything else that a connection is sent takes its waiting frames along, so their order holds and its own answers do not wait.
A door says what its copies cost when it subscribes. A feed whose lookups have passed over many absent connections gets an index of its own members.

With cores to spare (`nice -n -10` on a crowded host) the other key's orders took 3.6 ms, against 136 before. The prices are fixed, so they protect less where the doors' threads
get a fraction of a core: at five times the host's cores, the same run gave 57 to 217 ms.

**Since then** a key earns its copies and sendings more slowly while other programs keep the gateway's loop from its core, down to a sixteenth (`FanOutClock`). That is shown only in the simulated world, by
`ApiTest.aGatewayThatWaitsForItsCoreWakesSurplusConnectionsMoreSlowly`. On real processes the case did not show its bug before the change, with up to five busy programs for each core, and with more crowding its control failed too.

**It was still there.** The case (in `verify/known-issues` at `5cbe327c`) showed it when the gateway had many threads and few cores: under `taskset` on three cores, beside 15 busy loops, with `KESTREL_JAVA_OPTIONS=-XX:ActiveProcessorCount=32`. Without that option it showed in none of some fifteen runs.
The other key's median in ms, which was 8 to 23 before the crowd came, and 42 in the one control:

| | |
|---|---|
| 0.5.0 | 348, 469, 166, 506 |
| With `FanOutClock` | 21, 1,129, 32, 562 |
| That clock braked to a sixteenth by any wait | 1,473, 21, 1,426 |
| In place of that, a crowd looks for a better gateway a sixteenth as often | 797, 28 |
| Both (`cfdc38f2`, branch `crowd-pacing`) | 322, 148, 37 |

**Wrong guess:** that the copies were still too cheap. In a profile with the clock at its slowest, the doors' 4,000 clients were moving between the gateways, whose impairment their own logons probably kept up.
Each ping's answer also takes a connection's waiting frames along, whatever the clock says. The last row was not kept: it does not cure the bug, and a crowd would leave a gateway that lacks one shard sixteen times as slowly.
Not tried: one connection to the gateway for all of a door's sockets on an account, which would remove the pings, the logons and the copies together.

**A limit, which [was left out](../unreleased-work.md) since it breaks documented use.** A WebSocket's client runs inside the gateway's process, so pacing the copies leaves all its other work there. A key may now follow one account on 256 streams of a gateway, as many as it may have FIX sessions.
One more gets 503 before the upgrade (`FollowerShares`). Streams on different accounts are not limited by it. The case, changed only to accept that refusal, then gave these medians in ms in the same staging:

| Before the crowd | 22 | 16 | 18 | 29 | 24 |
|---|---|---|---|---|---|
| With 256 served and 3,744 refused | 20 | 30 | 12 | 65 | 47 |

None met the case's mark of five times plus 10 ms. Four more runs did not end in 180 s, while the host's load was about 250. The build without the limit was not run in between.
The binary protocol has no such limit, and [`chaos fan-out` has shown its crowd slowing others](../open-findings.md#explained-and-not-fixed), so that part stays a known issue.

**Not taken.** A higher price for frames alone. The crowd would then be set aside at once, and take half a minute to catch up.
Nor a limit of 256 streams of a key on one account, which unreleased work tried. It refuses programs that work today, and leaves the binary protocol's crowds as they are.
That work showed the bug only with a gateway held to three cores beside 15 busy programs. A profile then had the doors' clients moving between gateways, and slower copying did not help.

**Closed.** The moves were the cause, and [the work on crowds](../crowds.md) removed them: an API's clients reach the loop through memory, a slow gateway sheds few clients at a time, and the clients of a thread share what they hear of it.
In the staging that showed the bug (three cores, 15 busy loops, `-XX:ActiveProcessorCount=32`), with the builds in turn, the other key's median in ms went from before the crowd to with it:

| | |
|---|---|
| 0.6.0 | 11 to 111; 12 to 32 |
| `cf474bdd`, before the clients shared what they hear | 10 to 10; 12 to 10 |
| With that | 15 to 13; 11 to 7; 13 to 10 |

The case is now `CrowdTest.thousandsOfFollowersOfOneAccountTakeABoundedShareAndDelayNoOtherKey`, which counts packets and moves in simulated time.

**Cost.** A key with more than 16 connections on one account gets the further copies later: by up to 1 ms for every eight such connections. Through a door it may have 2 million of them a second, or 330,000 on a small machine, where it had 8 million.

**Tests.** `ApiTest.aKeysSurplusConnectionsAreWokenInTurnsAndAnotherKeysAtOnce`, `aApisCopiesCostTheirKeyMore`, and `SubscriptionIndexTest.lookupsSoonStopPassingOverACrowdThatIsElsewhereAndFindOneThatReturns`.
