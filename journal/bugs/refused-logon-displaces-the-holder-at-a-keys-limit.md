# At a key's limit, a refused FIX Logon can displace the holder

**Open.** Its case is `verify/known-issues/cases/refused-logon-displaces-the-holder-at-a-keys-limit.py`.

**Found by** a model that read [an earlier fix](fix-logon-with-the-same-terms-lost-its-room.md). Another staged it, in the simulator and on real processes.

**How it showed.** A key had all its 65,536 slices on both gateways, and one of its programs kept asking for another. A Logon closed its session's old connection, and was then refused as `too_many_connections`.
By reading, the key's last connection can be lost in the same way. No order or report is lost, and the session logs on once the key has room.

**Cause.** A Logon with the holder's accounts counts on the room that the holder leaves, and the rival takes it first.

**Ruled out by reading:**

| Way | Why not |
|---|---|
| Hold the room before the takeover | A key at its share could then never move a session |
| Exempt a plain range, as from the limit on moduli | The gateway cannot tell a FIX session's from any other, and connections have no such exemption |
| Hand a subscription from one connection to another | That is a new step in the protocol, and does not help between two gateways |
| Let two subscriptions with the same accounts count as one | It ends the race for slices, but not that for the key's last connection |
| Exempt a session that moves, when it comes from the gateway's own FIX server | This one would work, and the limit of 256 sessions bounds it. It needs a mark in the binary logon that only that link may set, and an overdraft in each of three shares: connections, memory and slices. It was not built |
