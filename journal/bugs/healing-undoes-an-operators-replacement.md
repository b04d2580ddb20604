# Healing gave up a machine that an operator had just named

Found by a model tester that had not written the code.

**How it showed.** `process replace` ran shortly before the cluster would heal. Seconds later the leader moved the member to a spare, and the operator's machine stopped as replaced.

**Cause.** The absence was counted from the first machine's loss.

**Fix.** A member is moved only once its present address has had `replace_member_ms`.

**Test.** `MemberReplacementTest`.
