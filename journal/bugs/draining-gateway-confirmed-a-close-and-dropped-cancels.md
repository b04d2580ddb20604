# A draining gateway confirmed a close, and dropped the cancels before it

**Found by** a model tester, on real processes: of 8,000 cancels, up to 2,600 were dropped.

**How it showed.** A WebSocket's last operations and its close frame reached a gateway just after SIGTERM. The client got code 1000, which says that all was served, and left with its orders on the book.

**Cause.** A draining gateway takes no more messages, so that it can answer all that it has. It still took the close frame, found nothing left to serve, and confirmed.

**Fix.** A socket that has dropped a message ends with `closing` and 4503, whatever follows. Serving on through the drain was rejected, since a busy client would then be cut off with requests unanswered in every rolling restart.

**Test.** `GatewayStopTest.aCloseIsNotConfirmedIfACancelBeforeItWasDropped`. It holds in any order of events, and paused shards make the bad one likely.
