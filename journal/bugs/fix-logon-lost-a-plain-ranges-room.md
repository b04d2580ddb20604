# A refused FIX Logon for a plain range displaced the holder

**Found by** a model that read [an earlier fix](fix-logon-with-the-same-terms-lost-its-room.md). Another staged it on real processes.

**How it showed.** A key used its 16 moduli on both gateways, and rivals asked for one more. A Logon closed its session's old connection, and was then refused as `too_many_connections`.

**Cause.** The holder's plain range was the sixteenth, and a rival took its place.

**Fix.** That limit never refuses a plain range, so a key can reach 17.

**Not taken.** Holding the room first, as for other moduli. Every Logon would need a third connection.

**Test.** `FixTakeoverTest.alsoIfTheyAreAPlainRange`.
