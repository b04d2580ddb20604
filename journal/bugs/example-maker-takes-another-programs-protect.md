# The Java example market maker took another program's `protect` for its own

**Found** by a tester, a model, with two makers on one account and two pairs. It came with [the fix before](example-maker-quotes-without-its-protection.md).

**How it showed.** After a sweep of one ladder, that maker's quotes were rejected as `protection_tripped` for good. One whose own `protect` was denied could also quote unguarded.

**Cause.** A client gets the reports of all requests for its accounts. The example looked at neither `own` nor the pair, so the other maker heard the trip too, and its `protect` counted for both.

**Fix.** Only the acceptance of its own `protect` counts, and only a pull of that pair. The Python example already goes by its pair and its own ids.

**Test:** `ExampleMakerTest.norOnceAnotherProgramsProtectForItsAccountIsAccepted`, which fails without the fix.

**Cost:** none.
