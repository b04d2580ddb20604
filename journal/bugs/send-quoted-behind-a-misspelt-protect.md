# `send` quoted behind a `protect` with a misspelt pair

**Found by** a model that read [an earlier fix](send-quoted-after-a-rejected-protect.md).

**How it showed.** The `protect` alone was rejected, so the quote that it was meant to guard would have stood with no limit.

**Cause.** Quotes share the rejection of their own pair's protect, and this one had no pair.

**Fix.** Nobody can tell which pair was meant. So the file is refused, before anything is sent, if that account goes on to quote a listed pair.

**Test.** `InputFilesTest.aQuoteBehindAProtectForAnUnknownPairRefusesTheFile`.
