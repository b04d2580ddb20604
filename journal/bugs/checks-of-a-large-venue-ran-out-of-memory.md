# The checks of a large venue ran out of memory

**Found by** a model tester of 0.5.0, with `bench --accounts 20000000 --pairs 2000 --check-later` on a host of 128 GiB.

**How it showed.** The venue traded, and the run then failed in its checker or its closing audit, once with `Self-suppression not permitted` as the only message.

**Cause.** The launcher held every tool's heap to 24 GiB, and the audit ran in it beside the checker. For 100 million balances the audit needs over 30 GiB, scaled from its
3 GiB for 10 million, and the checker's rows about 8. So `audit` by itself could not have passed either, on any machine. The message came from a `close` that threw the
JVM's one preallocated error a second time.

**Fix.** `audit` may use 60% of the machine, and a run's closing audit is a JVM of its own with the same heap (`ClosingAudit`). A command that runs out of memory says so, with its heap's size.

**What failed.** Lifting the limit for `bench` itself. Above about 35 GiB, ZGC needs more mappings than Linux allows by default, and warns at every start.

**Tests.** `OutOfMemoryTest`, and `BenchTest` for the closing audit. By hand: with a heap of 100 MiB, `bench` gave a bare `OutOfMemoryError` before and one clear line after, and a damaged segment is still reported
through the new process. **The run with 20 million accounts was not repeated.**

**Cost.** `audit` starts without the start-up cache, which is only for heaps of compressed pointers, and each run starts one more JVM.
