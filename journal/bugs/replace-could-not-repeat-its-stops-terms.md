# A replace could not repeat its stop's terms

**Found by** a model tester, on real processes.

**How it showed.** A FIX replace of a trailing stop with its own ExecInst `a`, or of a stop with its own TimeInForce 3 or 4, got a Reject, and the stop stayed where it was.
A repeated `tif` or `max_spend` was rejected in `send` too. Engines repeat all of an order's fields.

**Cause.** The checks date from when only `gtc` and `post_only` orders could be open. FIX also took any ExecInst for post-only.

**Fix.** Through every API a replace may repeat the time in force, `max_spend`, the expiry time and the self-trade choice. Funds compares the expiry time, as it did for FIX.
It does not keep the others, so the shard compares them, and a difference ends as `wrong_type`. That part waits for `upgrade finalize`.

To ignore the repeated fields would have been simpler, but a client that meant to change one would have been told `applied`.

**Left as it is.** `gtc` and `cancel_taker` are what a replace has when it says nothing, so they are not compared.

**Test.** `FixStopsTest`.
