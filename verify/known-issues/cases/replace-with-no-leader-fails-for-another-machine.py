#!/usr/bin/env python3
"""With no leader, `process replace` of a funds member fails whenever the new host is another machine, as in the runbook.

It waits for the address to be logged, which needs the successor, which the runbook starts only in the next step.
Needs root, for two network namespaces of its own. `control`: the new host is an address of this machine.
"""
from venue import *

if "inside" not in sys.argv:
    if subprocess.run(["unshare", "-n", "true"]).returncode:
        verdict(2, "could not stage the case: it needs root")
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "inside"])

HERE, THERE = "10.77.0.1", "10.77.0.2"
children = [subprocess.Popen(["unshare", "-n", "sleep", "300"])]
there = ["nsenter", "-t", str(children[0].pid), "-n"]
with scratch() as tmp:
    try:
        time.sleep(0.5)
        for where, line in ([], "link set lo up"), ([], f"link add v0 type veth peer name v1 netns {children[0].pid}"), \
                ([], f"addr add {HERE}/24 dev v0"), ([], "addr add 10.77.0.3/24 dev v0"), ([], "link set v0 up"), \
                (there, "link set lo up"), (there, f"addr add {THERE}/24 dev v1"), (there, "link set v1 up"):
            if subprocess.run([*where, "ip", *line.split()]).returncode:
                verdict(2, "could not stage the case: no namespaces")
        venue = Venue(tmp / "k")
        venue.run("init", "--test", "--no-tls", "--hosts", HERE, "--pairs", venue.file("pairs.csv", PAIRS), "--shards", 2,
                  "--gateways", 1, "--matching", 2, "--set", "own_cores=0", *ports(0))
        venue.run("up")
        venue.fund().trade(200)
        names, trades = list(venue.processes()), len(venue.table("trades"))
        venue.kill()
        shutil.rmtree(venue.dir / "data/funds-2")
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        children += [subprocess.Popen([KESTREL, "node", "--dir", venue.dir, name], **quiet) for name in names if name != "funds-2"]
        time.sleep(10)
        replace = venue.run("process replace", "funds-2", "--host", "10.77.0.3" if CONTROL else THERE, "--timeout", 30, check=False)
        if not CONTROL:
            shutil.copytree(venue.dir, tmp / "copy", ignore=shutil.ignore_patterns("data", "run"))
            children.append(subprocess.Popen([*there, KESTREL, "node", "--dir", tmp / "copy", "funds-2"], **quiet))
        time.sleep(8)
        print("after step 3, done regardless:", len(venue.table("trades")), "of", trades, "trades; send ends with",
              venue.run("send", "--file", venue.orders(10), check=False, limit=20).returncode)
        verdict(int(replace.returncode != 0), f"expected step 2 to succeed; it ended with {replace.returncode}: {replace.said[-100:]}")
    finally:
        for child in children:
            child.kill()
            child.wait()
