# One identity for a request

## The problem

In 0.5.0 a resend that funds had no receipt for was taken as new, unless a cancel, replace or mass cancel might have followed its first sending.
Funds sees arrivals and not sendings, so it guessed the order from clocks, ids and recent refusals: 414 lines in `Precedence`, `Successors` and `Refusals`, three kinds of
mark, and a table of seven rows for traders. Testers broke it four times. Two faults were left, each with a proof that no fix was possible:
[a resent mass cancel took later orders](bugs/copy-is-misplaced-around-a-mass-cancel.md), and [a later order was refused as `overloaded`](bugs/planned-restart-refuses-a-copy-after-a-mass-cancel.md), for a minute, on an idle venue.

Both proofs show two histories that give the venue the same bytes. Both assume that the resend must act in one of them.

## The rule

Within a session a request is known by its number. Outside one, a retry never acts: it gets the first answer, or `not_received`. That is stored as the id's receipt, so a slow first sending gets it too.
The answer is true in both histories, and the firm, which knows the order, decides what to send next. It costs a round trip and an id when the first sending was really lost.

## FIX

| Option | Why not, or why |
|---|---|
| A `PossDupFlag` message never acts either | The least code. But engines queue orders while they reconnect and send them so marked, and every move between gateways would reject orders and, worse, mass cancels |
| It always acts if it has no receipt, as in the Java client | The Java client's refusals are remembered by number in funds. FIX's are in the session store, which a gateway's death can cut short, so a refused order could rest after its own mass cancel. And a risk desk's mass cancel would not hold against an engine that came back |
| **It acts in its turn, unless that has passed** | Chosen |

Funds keeps one number for each FIX session, that of its last accepted replace or mass cancel. A lower one becomes a retry. New orders write nothing.
It also keeps the time of each account's last mass cancel, and a resent order from before another session's becomes a retry too.

The plan was to use no clock at all, and that last check does. No number relates two sessions, and 0.5.0 had promised it. The bound is by the venue's clock, FIX needs it anyway to call old copies
`stale`, and an error in it only turns a resend into `not_received`.

## What else went

- A WebSocket no longer dates resends to place them around a timer's firing. A retry cannot act, so it neither meets nor lifts the fence.
- One kind of mark is left, for an order that its cancel has missed. It leaves no trace when it is dropped, as a later retry is `not_received` either way.
- `EarlierResendNotes` keeps 0.5.0's two tables, only so that its logs replay to the state in its snapshots.

## What stayed

- `RetryClock`, which gives a FIX resend that bound.
- `Request` is still one class. Its public fields are the Java client's API, so splitting it into terms, identity and decision would break programs and give them nothing.
