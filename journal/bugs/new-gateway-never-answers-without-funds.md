# A gateway that started while funds was away never answered

**Found** by a model tester that had not written the code, who restarted a gateway with every funds member down.

**How it showed.** HTTP connections were taken, and got no answer for as long as funds stayed away.

**Cause.** The doors' ports are bound at the start, so that early connections wait, and were read only once the gateway had a venue.

**Fix.** They are read after 8 s in any case. Without a venue, HTTP answers 503, and a FIX connection is closed.

**Test.** `BrokenApiTest.aGatewayThatNeverReachesFundsSaysSoOverHttpAndClosesFixConnections`.

**Cost.** A FIX client that connects to such a gateway has to dial again.
