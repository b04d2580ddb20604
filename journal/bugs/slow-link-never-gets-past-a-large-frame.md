# A Java client on a slow link never got past one large frame

**Found** by a model tester that had not written the code, with a link of 1 Mbit/s and a mass cancel of 20,000 orders.

**How it showed.** In 90 s the client made 29 connections and reported nothing, not even a later order's events. It did not fail.

**Cause.** Only a whole frame counted as a sign of life. The first frame took longer than the client's patience, so it moved to the other gateway and was sent the same frame again.

**Fix.** Any part of a frame counts. The patience, which doubles at each silence, is not reset in the middle of a frame, since on such a link one TLS record can take longer than the first patience.

**Cost.** A gateway that sends a trickle is not left for being silent.

**Tests.** `SlowLinkTest` and `FrameReaderTest.theListenerHearsOfEachPartOfAFrame`.
