# One key's quotes shut other makers out of a shard

**Found by** a model tester that had not written the code, on real processes, with a shard that was live and behind.

**How it showed.** One key had 131,072 quotes unanswered. A key that had sent two requests got `overloaded` for its quote, so its old prices stayed.

**Cause.** Quotes have a lower backlog than orders, and that bound lacked the rule that a light key is refused later.

**Fix.** Both bounds use one rule (`Admission.isOverloaded`).

**Test.** `QuoteBacklogTest.theKeyThatHasFilledTheBacklogOfQuotesIsRefusedFirst`.
