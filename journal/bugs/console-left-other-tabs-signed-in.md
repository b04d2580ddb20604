# Signing out of the console left other tabs signed in

**Found by** a model tester, in a browser.

**Cause.** Each tab keeps its own copy of the key, and signing out removed only that.

**Options.** Sharing the key among tabs would put it on disk. A message to the other tabs would miss one that the browser has unloaded and later restores with its key.

**Fix.** The tabs share a count of sign-outs, which is no secret, and each notes the count with its key. A tab signs out when the two differ: at once if it is awake, and otherwise when it wakes or loads.

**Limit.** A browser keeps each gateway's storage apart, so a tab that was signed in at another gateway is not reached. Revoking the key signs out all.

**Test.** `ConsoleTest.signingOutSignsOutTheOtherTabsEvenOneThatSleeps`.
