#!/usr/bin/python3
"""Loses trades in a forced promotion, and runs `standby losses` after each later change at the new site."""
from site_rig import *
with scratch(400) as top:
    W = top / "witness"
    east = Site(top / "east").create("--witness", W, **json.loads(os.environ.get("SET", "{}"))).fund()
    east.trade(3000)
    west = Site(top / "west", 1).follow(east, W)
    east.trade(3000); east.run("backup"); east.trade(3000); east.run("backup"); east.trade(100); time.sleep(1)
    west.kill()
    for _ in range(3): east.trade(10); time.sleep(1.5)
    east.kill(); west.run("up"); west.run("standby promote --force"); west.run("venue open")
    def losses(after):
        o = west.run("standby losses", "--old", east.dir, check=False)
        say(after, o.returncode, o.stdout.count("\nrequest"), o.stdout.count("\ntrade"), hash(o.stdout), o.stdout[-120:], o.stderr[-500:])
    losses("at once")
    for step in sys.argv[1:]:
        for c in step.split(";"): west.run(c)
        losses(step)
