# Findings that are not explained yet

- **A cursor expired while its client was running.** `chaos random --seconds 180 --threads 8 --door all --rate 300000 --seed 598817825`
  at "mutations: plant the old bugs again", on 15 cores that were about five times oversubscribed, ended with `cursor_expired` for
  shard 9, with no violation until then. 3.8 million requests were waiting, and two matching processes had just been killed, one of
  them given an old disk. A generator that read its reports over 30 s late would explain it, and is within the design. That is not shown,
  since the error did not say how far behind the client was. It now does, and anything under 30,000 ms would be a bug. A second run, which
  the host held to a third of the rate, passed. Two guesses were staged in the gateway's tests, and neither showed: that a slow
  client's earlier shards starve its later ones, and that its live shards starve the one on which it is behind.
  A third, on an idle Zen 3 host, passed at 251,000 a second, and its slowest result took 33.9 s.
- **One snapshot stopped matching for 26 ms** by the wall clock (`chaos snapshot-stall`, seed 455531454), where other runs gave 0.4 to 10 ms. A wait for a core would explain it.

The balance reads that this seed once reported are explained in [checker](checker.md), and the simulator's seed 753873289267 in
[bugs-simulator](bugs-simulator.md).

## Explained, and not fixed

- **WebSocket, FIX and reads can call a new pair unknown**, on a gateway that was paused or cut off while it was added. See
  [the outside check](outside-check.md#found-in-the-product).
