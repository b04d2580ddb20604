#!/usr/bin/python3
"""A `pair` command is killed before it has its answer, and takes effect. The operator undoes it, the pair gets a new listing, and the
same command is given again. The cases are `pair state halted` (the default), `fees`, `delist` and `relist`.

The promise (docs/operating.md): "When a command returns, the venue obeys it", and "If it took effect and has been undone since, the
rerun fails and says so".

Right: the last command fails, or the pair is as it asked. With `control` the first command is left to finish.
"""
from site_rig import *

CASES = {
    "halt": ("pair state BTC-USD halted", ["pair state BTC-USD open", "pair relist BTC-USD --tick-size 0.5"], "state", "halted"),
    "fees": ("pair fees BTC-USD --maker-fee-bps 0 --taker-fee-bps 0", ["pair relist BTC-USD --tick-size 0.5", "pair fees BTC-USD --maker-fee-bps 9 --taker-fee-bps 9"], "taker_fee_bps", "0"),
    "delist": ("pair delist BTC-USD", ["pair add BTC-USD --base BTC --quote USD --tick-size 1 --lot-size 0.01"], "state", "delisted"),
    "relist": ("pair relist BTC-USD --tick-size 0.5", ["pair relist BTC-USD --tick-size 1"], "tick_size", "0.5"),
}
command, later, column, wanted = CASES[next((word for word in sys.argv if word in CASES), "halt")]

with scratch() as top:
    venue = Site(top / "venue").create().fund(2)
    now = lambda: next(row[column] for row in venue.table("pair list") if row["pair"] == "BTC-USD")
    if CONTROL:
        venue.run(command)
    else:
        funds = venue.pids("funds-0", "funds-1", "funds-2")
        first = subprocess.Popen([KESTREL, *command.split(), "--dir", str(venue.dir)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not list(venue.dir.glob("pending/*")):
            if first.poll() is not None:
                unstaged("the first command ended before it could be interrupted")
        # A short stall of funds keeps the answer away.
        for pid in funds:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(0.5)
        first.kill()
        for pid in funds:
            os.kill(pid, signal.SIGCONT)
        if first.wait() == 0:
            unstaged("the first command ended before it could be interrupted")
    until("the first command to take effect", lambda: now() == wanted, 10)
    for step in later:
        venue.run(step)
    again = venue.run(command, check=False)
    say(f"`{command}` exits with {again.returncode} and says:", again.said)
    if again.returncode == 0 and now() != wanted:
        verdict(1, f"BUG: the command succeeded, but the pair's {column} is {now()}, and an order gets {venue.order(1, 'buy', 100, 1)[0]}")
    verdict(0, "right: the command failed, or the venue obeys it")
