# Planted bugs, fresh seeds and looser checks, before 0.6.0

The aim was to see every planted bug caught, to pass 2,000 fresh seeds and three at 1,000 machines, and to narrow the checker's new excuses. None of the three was fully met.

## Planted bugs

At `5cbe327c`, 122 of 124 were caught. `vote-from-old-disk` no longer compiled, since `Recovery` had gained an argument: `run --check` sees only that an edit applies.
`tail-not-copied` passed `DrillsTest`, which it named.

## Fresh seeds

A run that rightly stays down counts as passed.

| Code | Switches | Seeds | Result |
|---|---|---|---|
| `5cbe327c` | None; `--fix`; `--sites`; `--stops --auctions`; `--quotes --terms --auctions`; `--relist --stops --quotes` | 60 each | All pass |
| `5cbe327c` | `--fix --stops --quotes --auctions --terms --relist` | 60 | 52 fail in the simulator itself: `FixBooks` reads a level's OrderID, such as `41.B.9950`, as a number. Mended only in `38fa025b` |
| `38fa025b` | `--stops --quotes --auctions --terms --relist` | 400, from 7100000 | **6 fail** |
| `38fa025b` | `--fix --stops --quotes --auctions --terms` | 150, from 7101000 | checked 137, stayed_down 13 |

`38fa025b` has the product of `cc6a042e`. Mixed versions were not run.

**Whether the product or the check is wrong in those six is not known.** No test runs these five switches together.

| Seed | What was found |
|---|---|
| 7100086, 7100308 | A read of open orders lacks levels that the reports up to its cursor leave standing |
| 7100373 | The same for a partly filled order |
| 7100129 | `LOCKS`: a quote locked 93 for its bids, where the checker gives 571 |
| 7100147 | A request is rejected as `repeated`, with the first one's fate unknown |
| 7100191 | `BREAKER`: a pause has the wrong length, after a triggered stop expired as it entered |

Plain seed 1001099 fails at `5cbe327c`: an order ends as `stale` 988 ms after it was sent, while its partition had been away for a second and clocks had jumped.
The order log measures its second between two partitions' stamps, and the simulator in true time. So the check is probably too strict where clocks are wrong. The stamps were not compared.

With `--sites`, seed 7102169 stops a standby's order member for a missing segment. Its cause is not known.

## Narrower checks, which are not in the release

They are in `38fa025b`, on the branch `narrower-checks`. They came too late to run the simulator's and the system's tests with them, and a false alarm would have stopped the release.

| Check | What it now requires | Shown by |
|---|---|---|
| `Desk` | A rejection for lack of money is judged while a value limit puts the replay off, and under any listing | `NarrowExcusesTest` |
| `Rules`, ended listings | Their requests cannot come before a trip's step, and bound when an uncross can show | The same, for the uncross |
| `Rules`, firms | A self-trade's release is certain once the order's owner is told | The same |
| `spareIfTheyStop` | If only that ladder can have stopped the taker, its own pair's fills must be below the limit | The same |
| `MakerProtection`, a gap that no review had listed | A sweep must not go on through a ladder whose own pair has reached the limit | The same |
| `Evidence` | No change of state passes a request of partition 0, and `post-only` excuses neither a quote nor a `post_only` order | No test |
| `Witness` | A stop enters as `stale` only in a pair that has been set to `post-only` | No test |
| `LogAgreement.forgetAfter` | It keeps what the survivor had settled at the loss, and recalls the rest if the disks are put back | No test |

Some excuses have no narrower sound form:

- **The second counts from the first send,** in the simulator and in `bench`. An acceptance can be heard a second after its stamp, as in seed 1001099, and no report says when the order log took the request.
- **No partition need have been taken away.** On a slow host one can fall silent by itself.
- **A restriction that is not yet confirmed** may reach the shard at any moment.
- **`Rules` takes `stale` on trust,** since it knows neither partitions nor states. `Witness` judges each before it is recorded.
- **A request for an ended listing** need not end the next listing's pause.
