# One of a key's last FIX sessions took orders, and fell silent as it cancelled them

**Found by** a model tester, on real processes, as the rest of [an earlier bug](later-fix-sessions-stalled-an-earlier-one.md).

**How it showed.** With a disk budget of 48 MiB, dozens of sessions each placed orders until `too_many_orders`. A late one then heard of only some of its cancels.

**Cause.** Its claim was too small, and the others' messages had filled the common room. Orders on their way did not count, nor did the session's own messages. The claim fell with each cancel, although the tape could not shrink yet. And several sessions could act on one offer of room.

**Fix.** All of those count. While room is scarce, an order waits for funds' answer to its claim, and is `too_many_orders` if that falls short. A tape may outgrow its claim by a third, whatever the others have taken.

**Tests.** `FixRoomTest`.

**Cost.** With under 8 MiB offered, an order waits for one more commit. Tapes can pass their room by a quarter for a while. The last sessions get no orders at all.
