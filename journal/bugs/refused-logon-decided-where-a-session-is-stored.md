# A refused FIX Logon decided where its session was stored

**Found by** a model tester, on real processes. [An earlier fix](fix-session-was-stored-apart-from-its-accounts.md) had caused it. The two refusals for want of room were found by reading.

**How it showed.** A first Logon with one partition's accounts was refused, and the next had another's. With the first partition down, 4 of 12 such sessions could not log on.

**Cause.** The search for a tape wrote its signpost, which is for good, before the Logon was judged. And two refusals come only after the takeover: no gateway has room for the accounts, or their partition has none for the tape.

**Fix.** The signpost is written just before the takeover. With several partitions, a first Logon finds room on a gateway before that. If its accounts' partition is short of room, the session is stored by its name.

**Not taken.** Making the tape before the signpost. Of two first Logons at once, each could then stop the other.

**What is left.** Room that a rival takes in the moment between those checks and the takeover.

**Tests.** `FixAbsentPartitionTest.aRefusedLogonDoesNotDecideWhereItIsStored` and `norDoesOneForWhoseAccountsNoGatewayHasRoom`, and `FixFullPartitionTest`.

**Cost.** With several partitions, a first Logon takes a third connection for a moment, and half a second more while a partition is away.
