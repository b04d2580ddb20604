# A call that raced `BlockingClient.close` got another exception

**Found by** a model tester, in 3 of 150 tries.

**How it showed.** The call threw `IllegalStateException`, where the Javadoc has `ClientException`. So did every call after `close`.

**Cause.** The client's thread had ended before it took the call, so the wait failed in the thread's own way.

**Fix.** Such a call throws what stopped the client. A listener's exception is still thrown as it is.

**Cost.** None.

**Test.** `WithdrawnTrustTest.aCallThatWaitsWhenItsClientIsClosedFailsAsTheClientsOwn`.
