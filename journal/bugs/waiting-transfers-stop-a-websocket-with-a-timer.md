# Waiting transfers stopped a WebSocket that had a timer

**Found by** a model that read the code, and staged on real processes.

**How it showed.** With one funds partition down, a socket with a timer in the other sent 1,600 deposits. The gateway stopped reading it, and so its pongs, until the first ones timed out a minute later.

**Cause.** Beyond 256 open transfers, all operations wait, and beyond 1,024 of those the socket is not read. Only reads were refused to prevent that.

**Fix.** On a socket that has used a timer, a further transfer or timer's call gets 503 `overloaded` if the socket is not being read and none has been started for 250 ms. A burst that keeps moving still only waits.

**Cost.** Such a client must send the refused transfers again.

**Test.** `AbsentPartitionApiTest.aStreamWithATimerIsStillReadHoweverManyOfItsTransfersWait`.
