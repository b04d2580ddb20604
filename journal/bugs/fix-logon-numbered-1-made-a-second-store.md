# A FIX Logon numbered 1 beside an absent partition lost reports

**Found by** a model tester, before the release, in the fix for [a reset](fix-reset-made-a-second-store.md).

**How it showed.** A session was stored in partition 1, and had an order open in partition 0. While 1 was away it logged on with `MsgSeqNum` 1 and no reset.
That is too low, but it was accepted, and the order's reports never came.

**Cause.** Only the partition that stored a session knew of it. So the session got a second store, which hid the first.

**Fix.** Each Logon tells the other founding partitions where its session is stored (`TapeCall.Locate`, `TapeDirectory`). A new store is made only once those that answered have committed that.
An absent one is told when it is back, if the session is still logged on, and else at a later Logon. A Logon does without an absent partition only if no other places the session there,
and if none of its accounts is there.

The second condition is for two outages in a row. A session can begin in 0 while 1 is away, and 0 can go before 1 has heard. No design lets both start sessions alone and keeps names unique.
But the two sessions then have no account in common, each is found by its own accounts, and neither is owed the other's reports. A later reset that names the accounts of both goes on with one of them.

| Option | Why not |
|---|---|
| Refuse every Logon that finds no store (`de3265b4`) | No new session starts during an outage, not even one that is to cancel orders |
| Refuse only if the absent partition is the name's, as in 0.5.0 | That locks out a share of all new sessions, and the name's partition need not be the store |
| An empty tape as the note | Tapes are dropped for room, and notes would use up a key's 4,096 |
| Copy the names of older releases' sessions in the background | It needs a call that lists tapes, a task in the gateways, and a safe answer until that is done anyway |

That safe answer is all that was built for older sessions. Releases up to 0.5.0 chose the partition by the name alone, so for a key from before the upgrade every partition answers that the name may be there.
Such a key's new session is refused during an outage just where 0.5.0 refused it, and another `SenderCompID` gets in.

Names are never forgotten. Beyond 16,384 of a key, or 262,144 in all, a note counts for every name of its key, which can only refuse more.

**Tests.** `FixAbsentPartitionTest.norDoesALogonNumbered1` and the two after it, which all fail without the fix; `TapeDirectoryTest`.
