"""The last step of each case: open a restored venue with no override, and ask two venues for the same money."""
from twosites import *


def open_beside(new, other):
    new.run("up")
    opened = new.run("venue open", check=False)
    if opened.returncode:
        verdict(0 if "archive" in opened.said or "restored" in opened.said else 2, "the restored venue stays halted: " + opened.said)
    paid = [site.withdraw(f"all-{site.dir.name}", 20, 9 * 10**6, limit=6) for site in (new, other)]
    verdict(int(paid[1][0] == 200) if paid[0][0] == 200 else 2, f"of about 10 million, {new.dir.name} pays 9: {paid[0]}, and {other.dir.name}: {paid[1]}")
