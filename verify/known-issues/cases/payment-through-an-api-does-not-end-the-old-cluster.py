"""A restored venue pays an account's money out over HTTP, and the old cluster comes back and pays it again.

Only commands post the notice that ends the old cluster. The Java client's `operate` and `transfer` skip it as HTTP does.
`control`: the first payment is made by `kestrel withdraw`.
"""
import sys

from testbed import Cluster, NotStaged, main


def pay(cluster):
    fields = {"reference": "out", "account": 1, "asset": "EUR", "amount": "100"}
    return cluster.call("POST", "withdrawals", fields, key=cluster.key("operator"))[0]


def stage(old):
    old.start()
    old.deposit([(1, "EUR", 100)], "opening")
    old.must("backup", "--to", old.scratch / "backup")
    old.must("down")

    new = Cluster(old.scratch, "restored")
    old.others.append(new)
    new.must("restore", "--from", old.scratch / "backup")
    new.must("up")
    new.discover()
    if "control" in sys.argv:
        new.must("withdraw", "--batch", "out", "--file", new.file("out.csv", "account,asset,amount\n1,EUR,100\n"))
    elif (status := pay(new)) != 200:
        raise NotStaged(f"the restored venue answered {status}")
    new.must("down")

    if "has opened elsewhere" in old.run("up").stderr:
        return False, "the old cluster has ended"
    status = pay(old)
    return status == 200, f"expected the old cluster to pay nothing more; it answered {status}"


main(stage, 240)
