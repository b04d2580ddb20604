"""Transfers and balances over HTTP, and members' notes."""
from net import ask


def move(k, kind, reference, amount, gateway="gateway-0", account=1):
    body = {"reference": reference, "account": account, "asset": "EUR", "amount": str(amount)}
    return ask(k, kind, body, gateway=gateway, timeout=2)[0] == 200


def total(k, gateway="gateway-0", account=1):
    status, answer = ask(k, f"balances?account={account}", gateway=gateway)
    return status == 200 and next((row["total"] for row in answer["balances"] if row["asset"] == "EUR"), "0")


def show(*members):
    for host, name in members:
        print(f"-- {name} on {host.address}", *[line[:200] for line in host.notes(name).splitlines() if not line.startswith("\t")][-14:], sep="\n")
