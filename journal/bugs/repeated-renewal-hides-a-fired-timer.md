# A renewal that was sent again over HTTP hid a firing

Found by a model that read [the fix for resent renewals](renewal-hides-a-fired-timer.md), and staged on real processes by another.

**How it showed.** A timer had fired. A renewal without a `reference` started it again, and its answer, `was_running: false`, was lost. The firm sent it again, and got `true`.

**Cause.** Only the call that started the timer was told of the firing.

**Fix, as far as one is possible.** A firm gives up on a call mostly while funds cannot commit. Its second call then reaches funds before the first one's answer can have left, so it cannot be a renewal
by someone who has heard. Such a call is now told `false` as well, and the latest of them is remembered beside the first. A call that was asked before the firing, or across a change of leader, [was already refused](timers-call-that-waited-undoes-a-later-one.md).

**No fix is possible once the first answer has left.** Take two firms, whose gateway has written `false` to a connection that then ends.
One never got it, and sends the call again. The other got it, and renews. Both send the same bytes, on a new connection, at the same time. The manual owes the first `false` and the second `true`.

| Way out | Why it fails |
|---|---|
| Say `false` until an order has been placed, or for some time | The second firm is told of a firing that did not happen, and may place all its orders twice. The first may have another thread that places one |
| Refuse the call | The next one is the same again, and the timer fires although it was renewed |
| Go by whether the gateway could write the answer, or TCP acknowledged it | Neither shows that the program read it: a proxy may stand between, or the call may have timed out a moment before |
| Add the time of the timer's start to the answer | That is true for both, but `was_running` stays wrong for one. A program must be changed to read it, and could as well send a `reference` |
| Require a `reference` | Every program of 0.4.0 would lose its timers |

So one bit must come from the firm. It has it without any option, too: a firm that got no answer to a call knows that it has missed one, and can read its orders.

**Cost.** Two programs that share a timer's name, and start it within one commit, are both told `false`.

**Test.** `TimerAnswerTest.aCallThatComesBeforeAFiringCanHaveBeenToldIsToldOfItToo`.
