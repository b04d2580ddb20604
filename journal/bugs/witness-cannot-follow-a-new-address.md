# An intact payout log could not be taken up where it now was

**Found by** two model testers.

**How it showed.** Once a bucket's server had a new address, the log could only be given up for lost, and a restore could not list its payouts. After a move between buckets, hosts and restores needed a key file that no page named.
By reading, a backup from before `venue witness --force` could not take up the new log, so it forgot those payouts and did not halt that venue.

**Cause.** Records and cursors name storage by its address, and a move needs the old address to answer.

| Option | Verdict |
|---|---|
| Let a key file serve for any endpoint with the same bucket and prefix | It needs no format, but two servers with one bucket name are the usual move, and it does nothing for folders |
| Rewrite the cursors | Each partition has its own, and one that lags then reads a move to the old name |
| **The venue keeps a list of new addresses, which every errand looks up** | Chosen. An errand now ends at a move, so that the next one does so |

**Fix.** If the old address is away, `venue witness W` looks in `W` for the record that funds last read, and takes the log up there. A restored venue also takes up a later log. `credentials/witness.toml` keeps the earlier buckets' keys.

**Cost.** Nothing can tell a new address from a complete copy, so that rests on the operator, as the manual says. The new address and the shared key file wait for `upgrade finalize`.

**Test.** `PayoutTest.aLogIsTakenUpAtItsNewAddressByTheVenueAndByARestoreFromBeforeAMove` and the next; `WitnessPlaceTest.oneFileHasTheKeysOfEveryBucketThatTheLogHasBeenIn`.
