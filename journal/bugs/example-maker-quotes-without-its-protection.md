# The Java example market maker quoted without its protection

**Found** by a tester, a model, by reading.

**How it showed.** With its `protect` rejected, the program still sent a quote each second. After a `protect` that was only refused, a ladder could have stood unguarded for up to a second.

**Cause.** It sent the quote right behind the `protect`, and only noted a denial for the next round.

**Fix.** It quotes only once the `protect` has been accepted, and sends that again each second until then. The Python example uses no `protect`, and already waits for its timer.

**Test:** `ExampleMakerTest.itSendsNoQuoteWhileItsProtectIsDenied` runs the program on a real cluster. It fails without the fix.

**Cost:** up to 0.1 s before the first quote, and after each trip.
