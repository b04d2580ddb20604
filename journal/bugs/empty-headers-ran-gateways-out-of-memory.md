# Empty headers, with no key, ran a gateway out of memory

Found by a model tester that had not written the code.

**How it showed.** Connections with no key pipelined requests with 8,000 empty headers, within the limit of 16 KiB, and read nothing. The gateway ended.

**Cause.** Each such head takes about 0.8 MB once decoded, and only its bytes on the wire were limited.

**Fix.** Headers count as they are decoded, and so do parameters, bodies and waiting requests. Connections with no key have a small part of the
[budget](frame-lengths-ran-gateways-out-of-memory.md) to themselves. No limit on the number of headers was needed, so every request that worked still does.

**Test.** `ApiMemoryTest.emptyHeadersCountForTheMemoryThatTheyTake`.

**Cost.** None.
