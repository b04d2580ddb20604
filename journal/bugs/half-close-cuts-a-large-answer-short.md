# A half-close cut a large HTTP answer short

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** `/v1/orders` announced 7.3 MB, and closed after about 4.

**Cause.** Netty 4.2.21 deletes a socket from epoll once it waits for no event. When a write later blocks, it modifies the entry that it has deleted, and that fails.

**Fix.** Netty 4.2.22. Until then a wrapper kept such a socket in epoll, edge-triggered.

**Test.** `HalfCloseTest`.
