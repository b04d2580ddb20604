# A firm's `operate` key lifted the venue's freeze, and deposited to itself

**Found** by a model tester, on 0.5.0. Every release with `key issue` had it.

**How it showed.** A firm needs an `operate` key to freeze its own accounts. With one for accounts 1 to 9 it unfroze an account that the venue
had frozen, and deposited a million.

**Cause.** `operate` included every other right, and a freeze did not record who had set it.

**Fix.** Only an `operate` key for all accounts is the venue's (`Key.isVenues`), and only that has rights that it was not given by name. Funds notes which key
set each freeze (`Freezes`). A firm lifts a freeze only if no other key has set it too. A freeze from an earlier release counts as the venue's, since its state
does not say whose it is. No stored key changes: rights are checked by the leader alone, so old logs replay as they did.

**The rest of its kind.** We went through all that such a key can ask for.

| It could | Now |
|---|---|
| Withdraw, also in the halt after a restore, which is meant for the operator alone | Forbidden |
| Freeze 20,000 unused accounts of a wide range, and so fill the configuration: the venue could then freeze nobody | 1,024 for each key, and never the room that is kept for the venue |
| Make 65,536 empty unfreezes, so that funds forgot the venue's decisions, and a rerun of an old command acted again | Firms' decisions have a ring of their own |
| Lift another firm key's freeze | Declined |
| Read the configuration and the console | Unchanged. Both show only its own keys and accounts |
| Any other action, and `key cancel-orders` | Needed all accounts before too |

**Options.** To refuse such keys altogether is simpler, but takes the firm's kill switch away, and leaves the keys that exist. To let a firm freeze and never
unfreeze needs no table, but makes every drill a call to the venue. The venue's key keeps the right to deposit: it can issue a `transfer` key to itself anyway.

**Tests.** In `OperatorTest`: `aFirmLiftsOnlyAFreezeThatNoOtherKeyHasSet`, `aFreezeOfAnEarlierReleaseIsTheVenues`, `aFirmCannotFillTheVenueWithFreezes`, `aFirmCannotMakeFundsForgetTheVenuesDecisions` and
`aFirmsOperateKeyMovesNoMoney`. Each failed before.
