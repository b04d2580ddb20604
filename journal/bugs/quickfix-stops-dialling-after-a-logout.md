# QuickFIX stopped dialling after a Logout

**Found** once by a model tester that had not written the code, while a funds partition was away.

**How it showed.** After a refused Logon, a session of stock QuickFIX 1.15.1 for C++ logged "Disconnecting" and then "Initiated logon request", and never dialled again.

**Cause.** It is the engine's, and shows without Kestrel. A small server that refused every Logon after up to 1.5 s gave this in 100 s:

| Initiator | Sessions | The refusal | Sessions stuck |
|---|---|---|---|
| `SocketInitiator` | 12 | A Logout from `KESTREL-REFUSED` | 11 |
| `SocketInitiator` | 12 | An ordinary Logout | 11 |
| `SocketInitiator` | 12 | A close, with no message | 0 |
| `SocketInitiator` | 1 | A Logout from `KESTREL-REFUSED` | 0 |
| `ThreadedSocketInitiator` | 12 | A Logout from `KESTREL-REFUSED` | 0 |

The engine closes a socket at once, but takes note of that only in its next turn. Probably another session dials in between and gets the same descriptor, so the first counts as connected for good.

**No fix in the venue.** Only a close without a Logout avoids it, and that would give no engine a reason. The manual names the initiator that works.

**Cost.** None, as the venue has not changed.
