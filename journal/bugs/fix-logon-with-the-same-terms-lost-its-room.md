# A refused FIX Logon with the holder's own terms displaced it

**Found by** a model tester, on real processes, as the rest of [an earlier bug](fix-logon-loses-its-room-after-the-takeover.md).

**How it showed.** A key used its 16 moduli on both gateways, and other engines kept asking for one more. A Logon was refused as `too_many_connections`, after the session's old connection had been closed.

**Cause.** A Logon with the same accounts counted on the room that the holder leaves. A rival took it first.

**Fix.** A Logon whose accounts have a modulus holds that before it takes the session over.

**What is left.** A key's last connection is not held. A rival [can take it](refused-logon-displaces-the-holder-at-a-keys-limit.md) in the same way, and holding it would refuse every takeover of a key that is at its share. [Plain ranges](fix-logon-lost-a-plain-ranges-room.md) have since been fixed.

**Test.** `FixTakeoverTest.aLogonWithTheHoldersOwnTermsKeepsItsRoom`.

**Cost.** Such a Logon takes a third connection for a moment.
