# A filled FIX order had the status of a later plain order

**Found** by a model tester that had not written the code, on running processes. No release had it.

**How it showed.** FIX order 5 filled, and `send` then placed a plain order 5. A status request, and a copy with `PossResend`, both called the FIX order New, with the other's terms.

**Cause.** A fate had just been changed to prefer an open order to an earlier request's receipt, and FIX asked for that fate.

**Fix.** A repeat, and a request about one of the session's ended orders, ask for the fate of a repeat, which still prefers the receipt.

**Cost.** None known.

**Test.** `FixNamesTest.theStatusOfAnEndedOrderIsNotThatOfAPlainOneWhichHasTakenItsId`.
