#!/usr/bin/env python3
"""With three partitions, deposits that come at the same moment are rejected for good as `overflow`, although all of them together fit.

Each round deposits 10% and 80% of the limit to two accounts of different partitions, in an empty venue, and withdraws them again.
Before it, money passes through the third partition. With `control` the two deposits are sent one after the other.
"""
import itertools, sys
from concurrent.futures import ThreadPoolExecutor
from testbed import NotStaged, main

CONTROL = "control" in sys.argv
LIMIT = (2**63 - 1) // 10**6


def stage(c):
    c.start("--partitions", 3, "--set", "failure_timeout_ms=1500")
    key, numbers = c.key("operator"), itertools.count()

    def move(path, account, percent):
        return c.decided("POST", path, dict(reference=f"r{next(numbers)}", account=account, asset="TIN", amount=str(LIMIT * percent // 100)), key=key)

    rejected, rounds = [], 60
    for n in range(rounds):
        if [move(path, n + 3, 99)[0] for path in ("deposits", "withdrawals")] != [200, 200]:
            raise NotStaged("one deposit alone failed")
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            answers = list(pool.map(lambda account, part: (account, part, *move("deposits", account, part)), (n + 1, n + 2), (10, 80)))
        for account, part, status, answer in answers:
            if status == 200:
                move("withdrawals", account, part)
            else:
                rejected.append((status, answer.get("error")))
    return bool(rejected), f"expected every deposit to be taken; {len(rejected)} of {2 * rounds} were not: {set(rejected)}; audit exits with {c.run('audit').returncode}"


main(stage, 300)
