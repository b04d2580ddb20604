"""A firm's risk desk on the Java library, on a venue with the default 400 pairs."""
import threading

from floor import *


def open_venue():
    kestrel("up", "--shards", 2, "--base-port", BASE, "--set", "own_cores=0", "--set", "failure_timeout_ms=2000", "--set", "slow_margin_ms=2000")
    gateways[:] = [p["endpoints"]["http"].split("//")[1] for p in processes() if p["role"] == "gateway"]
    kestrel("key", "issue", "risk", "--access", "risk", "--accounts", "1-2000")


class Desk:
    def __init__(self):
        self.child, self.results = java("Freezes.java", "risk", 0), {}
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        for line in self.child.stdout:
            verb, account, start, end, result = line.strip().split(" ", 4)
            self.results[verb, int(account)] = int(start), int(end), result

    def ask(self, verb, accounts):
        for account in accounts:
            self.results.pop((verb, account), None)
            print(verb, account, file=self.child.stdin, flush=True)

    def wait(self, verb, accounts):
        """For each account: the call's start and end in ms, and "ok" or its failure."""
        until(lambda: all((verb, account) in self.results for account in accounts), f"each {verb} has ended", 130)
        return [self.results[verb, account] for account in accounts]

    def do(self, verb, accounts):
        self.ask(verb, accounts)
        return self.wait(verb, accounts)

    def freeze_gently(self, accounts):
        for at in range(0, len(accounts), 20):
            if any(result != "ok" for _, _, result in self.do("freeze", accounts[at:at + 20])):
                raise NotStaged("a first freeze failed")
