# A FIX Logon found no room for its slices after it had displaced the session

**Found** by a model that read [the earlier fix](fix-logon-past-its-keys-share-of-slices.md), and staged in the simulator by another, in two ways.

**How it showed.** The key had used its 16 moduli, or all but one. A Logon was refused as `too_many_connections`, and the connection that had the session was closed all the same.

**Cause.** A Logon that spelled the same accounts with another modulus was not tried first, since it changed no account. And one that was tried gave the room back before it took the session over, so another Logon could take it.

**Fix.** Any other spelling is tried first, and the tape keeps the latest. The client that found the room stays subscribed until the session's own is ready, or for half a second, since that may need the very same room.

That holds a modulus for its successor. A connection, or a place among the 65,536 slices, cannot be shared, and is free for a moment between the two; so is the room of a displaced connection with the same slices.
Closing that would need a gateway to hand a subscription from one connection to another, which was not tried.

**Cost.** Such a Logon holds its third connection for longer, and at the key's last connection or slice it takes up to a second more. Another spelling needs room beside the connection that it replaces.

**Tests.** `FixTakeoverTest.norDoesOneWhoseSpellingOfTheSameAccountsHasNoRoom` and `norDoesOneThatRacesForTheLastRoom`.
