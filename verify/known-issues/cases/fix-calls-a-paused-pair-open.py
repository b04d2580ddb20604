"""A FIX session logs on during a breaker's pause. At the pair's next change of terms it is told 326=17, ready to trade.

`control`: it logs on before the breaker trips.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, show

CONTROL = "control" in sys.argv


def scenario():
    with Cluster(failure_timeout_ms=2000) as cluster:
        session = Session(cluster)
        cluster.run("pair", "protect", "A-Q", "--breaker-bps", 100, "--breaker-pause-ms", 600_000, "--reference-price", 100)
        if CONTROL:
            session.log_on()
            session.drain()
        for account, side in (1, "sell"), (2, "buy"):
            cluster.http("orders", dict(account=account, client_order_id=1, pair="A-Q", side=side, price="200", quantity="1"))
        if not any(cluster.http("depth?pair=A-Q").get("state") == "auction" for _ in range(100)):
            raise NotStaged("the breaker did not trip")
        if not CONTROL:
            session.log_on()
        session.drain()

        cluster.run("pair", "protect", "A-Q", "--collar-bps", 500)
        statuses = [message for message in session.drain(3) if message[35] == "f"]
        if not statuses:
            raise NotStaged("no SecurityStatus came")
        return statuses[-1][326] == "21", f"expected 326=21 during the pause; got {show(statuses[-1])}"


conclude(scenario)
