# One key's crowd of connections slowed other keys' orders

**Found** by a model that read what [an earlier fix](slices-that-never-match-froze-gateways.md) had left, and staged it.

**How it showed.** With 4,000 WebSockets of one key on a busy account, another key's orders on that gateway took 316 ms, where they had taken 8.

**Cause.** A key was charged for copying events in the gateway's loop, which is the cheap part. Waking a connection costs about 30 µs across the threads of the sockets and a door, and a door takes about 1 µs to pass a report on.
Every event woke all 4,000 at once, and other keys' reports queued behind them. And each lookup of the account passed over every connection that was set aside, free of charge.

**Fix.** Frames beyond the key's free copies wait in their connections, which are woken in turn, 8,000 a second. Anything else that a connection is sent takes its waiting frames along, so their order holds and its own answers do not wait.
A door says what its copies cost when it subscribes. A feed whose lookups have passed over many absent connections gets an index of its own members.

With cores to spare (`nice -n -10` on a crowded host) the other key's orders took 3.6 ms, against 136 before. The prices are fixed, so they protect less where the doors' threads
get a fraction of a core: at five times the host's cores, the same run gave 57 to 217 ms.

**Since then** a key earns its copies and sendings more slowly while other programs keep the gateway's loop from its core, down to a sixteenth (`CrowdClock`). That is shown only in the simulated world, by
`DoorTest.aGatewayThatWaitsForItsCoreWakesSurplusConnectionsMoreSlowly`. On real processes the case did not show its bug before the change, with up to five busy programs for each core, and with more crowding its control failed too.
So the known issue stays listed.

**Not taken.** A higher price for frames alone. The crowd would then be set aside at once, and take half a minute to catch up.
Nor a limit of 256 streams of a key on one account, which unreleased work tried. It refuses programs that work today, and leaves the binary protocol's crowds as they are.
That work showed the bug only with a gateway held to three cores beside 15 busy programs. A profile then had the doors' clients moving between gateways, and slower copying did not help.

**Cost.** A key with more than 16 connections on one account gets the further copies later: by up to 1 ms for every eight such connections. Through a door it may have 2 million of them a second, or 330,000 on a small machine, where it had 8 million.

**Tests.** `DoorTest.aKeysSurplusConnectionsAreWokenInTurnsAndAnotherKeysAtOnce`, `aDoorsCopiesCostTheirKeyMore`, and `SubscriptionIndexTest.lookupsSoonStopPassingOverACrowdThatIsElsewhereAndFindOneThatReturns`.
