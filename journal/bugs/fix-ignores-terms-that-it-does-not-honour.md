# FIX accepted terms that it did not honour

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A buy of 2 with the quote asset as its `Currency` bought 2 of the base, and cost 202. `PriceType`, `SettlType`, Day, a replace's `TimeInForce` and a mass status's `Side` were ignored too.
Going through the dictionary found more: a mass cancel of type 7 with a `Symbol` cancelled every pair, a cancel could name two orders, and the Java client's replace could be `ioc` and rest.

**Cause.** Eight fields were listed as unsupported, and all others passed.

**Fix.** The list is now of what may pass (`Support`), so a field that nobody has thought of is rejected. Funds compares a replace's `TimeInForce` with its order, which may be another session's.
HTTP and WebSocket already refused unknown fields, and those of another request.

**Considered.** Day as an expiry at midnight UTC would keep engines working that send it by default, but would end their orders at a time that nobody chose.
A cancel is not held to the list, since an id names its order and engines repeat the terms.

**Tests.** `FixTermsTest`, and `QuickFixTest` with a stock engine.
