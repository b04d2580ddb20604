# A retry of an `unknown_pair` got another reason

**Found by** a model tester that had not written the code.

**How it showed.** An order was rejected as `unknown_pair`. The pair was then listed with a tick that its price was off, and the same order was rejected as `off_tick`.

**Cause.** A gateway judged terms by itself, so funds, which had the first answer, was never asked.

**Fix.** HTTP and WebSocket send such a request to funds without its quantity, so that it cannot be accepted, and give their own reason unless funds says that it is a repeat.
FIX asks for the fate of a message with `PossDupFlag` or `PossResend`. Bad terms now cost a round trip to funds, and get no verdict while funds is away.

**Test.** `SameTermsTest.anUnknownPairStaysRejectedByEveryApiOnceItIsListed`.
