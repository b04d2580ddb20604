# Resends used up a key's rate, and a read beyond the rate ended as 504

**Found** by a model tester, on 0.5.0, with keys that had a rate of 10 and of 2.

**How it showed.** A WebSocket resent 300 cancels, which the manual calls free. Their answers came at ten a second, or as `unknown`. Of 40 HTTP reads at once, those beyond the rate waited
10 s and got 504.

**Cause.** The resend itself was free, but the client library then asks what became of the first copy, and that read counted as a call. The library also retries any refused call until
its timeout, which suits a Java program and FIX, but hides the refusal from an HTTP client.

**Fix.** The read that explains a resend is free. It costs funds the same lookup as the resend, so limiting one and not the other protected nothing. HTTP and WebSocket now pass a
refusal for the rate on at once.

**Tests.** `AllowanceTest.soIsTheQuestionWhatBecameOfItsFirst` and the reads in `WebTradingTest.aKeysLimitsAreAnsweredWithTheirStatuses`. Both failed before.
