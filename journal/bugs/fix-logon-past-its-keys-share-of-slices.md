# A FIX Logon past its key's share of slices got no answer, and cut off the session

**Found** by a model that read the code of an earlier fix, and shown on running processes by another.

**How it showed.** Other sessions of the key used all 16 moduli on each gateway. A Logon that needed one more was closed after 10 s with no Logout, and so was the connection that had the session.

**Cause.** The session's client first subscribed after the tape had been taken over, and it takes a full gateway for one to try again.

**Fix.** A Logon that changes a session's accounts first has a client of its own subscribe to them. Any Logon that every gateway has turned away after 3 s, for slices or for connections, gets a Logout, `too_many_connections`, with the limit.
With the same slices nothing is tried first, since the connection that has the session may hold the very room that its successor needs.

**Cost.** A Logon that changes accounts takes a third connection for a moment, and needs room beside the connection that it replaces.

**Test.** `FixTakeoverTest.aLogonPastItsKeysShareOfSlicesIsRefusedAndDisplacesNobody`.
