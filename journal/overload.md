# Overload: who waits

## The problem

`Flood` refused every other round's orders once the leader's queue had stood for half a second, and `Brake` then refused more in the client. Neither knew
whose queue it was. A key that sent 300,000 a second, as it always did, was refused when another flooded or swept, and everybody waited in one line.

## Options

| Option | |
|---|---|
| A credit in each answer, which the client library keeps to | Not built. It binds only clients that obey, it must cover each one's round trip, and a cancel held in the client cannot go first |
| A credit for each gateway, with turns by key there | Not built. Everybody still waits behind the credit, which has to be as large as the slowest link needs |
| **Turns in the leader's queue, and a hold that the gateway enforces** (`05bb5508`) | Kept. Each key, and each connection within it, gets a credit of bytes for its turn. It costs nothing until there is a backlog |

The hold is a lease of 20 ms that the leader repeats, so no failover or lost link has to undo it.

## Figures

One run each, in turn, on an idle 32-core EPYC, with 200,000 accounts and `--warmup 3 --check-later`. *Before* is `ec924e15`, and *after* is that with only this change and the weights below.

| | Before | After |
|---|---|---|
| `chaos overload --surge 8`: results a second in the surge | 572,000 | 999,000 |
| Refusals | 13.6 million | None |
| Result p50 / p99 in the surge, ms | 558 / 3,758 | 1,256 / 2,008 |
| Cancels' p50 / p99 over the run, ms | 822 / 3,807 | 1,092 / 2,005 |
| Back to calm, ms | 2,721 | 2,646 |
| `chaos flood --resting-orders 1500000` | Failed: 32,951 refusals for the other key | No refusal. The flood got 912,000 a second, and the other key waited 44 ms at most |

The median in a surge is worse, since nothing is shed.

## Wrong guesses

- **That bytes measure work.** Like requests take five bytes each, so a flood got four times its share. A request now weighs at least 20.
- **That copies of waiting messages die young.** They reached the old generation, and an overloaded leader grew by 500 to 900 MB. They are reused now. The growth was not measured again.
