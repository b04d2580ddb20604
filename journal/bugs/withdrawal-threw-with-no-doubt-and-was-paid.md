# A withdrawal threw, was not in doubt, and was paid

**Found by** a model tester, on real processes.

**How it showed.** A program called `BlockingClient.transfer` under a lock that its listener takes. That worked until a report came during the call, here after 8 and 12 withdrawals.
The call then threw `IllegalStateException`, and the money had moved. A program that books that as failed is out by the amount.

**Cause.** The guard against deadlock cancelled the call's turn, ignored whether that had worked, and threw the same either way. Three other paths also ended a started call with an exception that knew nothing of it:
a `progress` that throws, a listener that throws and so ends the client's thread, and a `send` whose request was taken just before the guard looked.

**Fix.** Whether the turn could still be cancelled decides. If it could, nothing has left, and the exception is as before. If not, a call with an effect fails as `unknown`, with the first exception as its cause.
A `send` withdraws its request under the lock that the client's thread takes it under, and returns normally if it was too late.

**Not taken.** Refusing every call that is made under a lock: the JVM cannot say which locks the listener will want, and such programs work whenever no report comes.

**Cost.** An uncontended lock for each `send`, beside a hand-over between threads. An exception from `progress` now comes wrapped.

**Test.** `PostTradeTest.aTransferThatTheProgramsOwnCodeCutsShortIsInDoubt`, with the planted bug `started-transfer-fails-with-no-doubt`.
