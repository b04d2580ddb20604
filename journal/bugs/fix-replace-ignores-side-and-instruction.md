# A FIX replace's Side and ExecInst were ignored

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A replace with the wrong `Side` was applied if it followed its order at once. One that asked for all or none filled in part.

**Cause.** The side was checked only against orders that had been reported, and `ExecInst` was never read.

**Fix.** Both get a Reject, and so does post only for an order that is not. The door does not know these terms of another session's order; [funds and the shard check those](fix-replace-of-another-sessions-order-ignores-its-terms.md).

**Test.** `FixNamesTest.aReplaceCannotAskForAnotherSideOrAnInstructionThatTheVenueLacks`.

**Cost.** Replaces that used to be applied in spite of those fields are rejected.
