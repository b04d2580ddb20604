# A logon that was given up takes a WebSocket's session

**Open.** Its case is in `verify/known-issues`.

**How it showed.** In both [runs with 100,000 connections](../where-the-time-goes.md#100000-connections), one of `bench`'s WebSockets was closed with `session_taken`, although each has a name of its own.

**Cause.** A session goes to the logon that reaches funds last, which need not be the one that the client sent last. A client that gives up on a slow gateway and moves to another is displaced when the first gets round to it.
On real processes that happens if the slow gateway has not heard the hang-up. The first guess, that a hang-up right behind the logon would do, was wrong: the gateway then drops both.
The two runs kept no trace, so that this was their cause is likely and not shown.

**Effect.** Nothing is lost or doubled, and the client resumes from its cursor if it connects again. But it cannot tell this from a second program with its name, and `bench` stops.

**Ways to fix it.** Only the client knows the order of its logons. It could number them, as the Java client does with its epoch. Or a gateway could take the session only once the client has answered a ping, which costs each logon a round trip and needs no change in clients.
