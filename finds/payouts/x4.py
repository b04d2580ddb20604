import json, subprocess, sys, time
from venue import *
PART = 2048
BUDGET = SIZES["disk_budget_bytes"] // PART
def stage(scratch, control):
    east, west = Site(scratch, "east"), Site(scratch, "west")
    east.launcher=west.launcher=os.environ["KESTREL_0_7_0"]
    east.create("--matching", 2, "--gateways", 1, **scaled(PART), backup_interval_ms=0, resume_grace_ms=1000,
                archive_funds_bytes=0, failure_timeout_ms=1500, replace_twin_ms=5000, snapshot_interval_ms=10_000, shards=2)
    east.up(but=["spare-0"])
    east.must("standby", "init", "--out", west.path, "--witness", scratch / "witness", "--base-port", BASE_PORT + 100)
    west.up(but=["spare-0"])
    standby = lambda: json.loads(west.run("standby", "status", "--json").stdout or "{}")
    need(lambda: standby().get("ready"), 60, "the standby to be ready", 1)
    def show():
        say({k:v for k,v in standby().items() if k in("ready","why_not_ready","lag_ms","checksums_compared")},{name: round(west.total("disk_used_bytes", [name]) / BUDGET, 2) for name in west.nodes if west.runs(name)}, round(east.total("service_log_end_bytes:shard", ["matching-0"])/BUDGET,2))
    def deposit(site,batch):
        (scratch / "deposit.csv").write_text("account,asset,amount\n1,USD,5\n2,USD,5\n")
        try: return site.run("deposit", "--file", scratch / "deposit.csv", "--batch", batch, timeout=20).returncode == 0
        except subprocess.TimeoutExpired: return False
    load = east.bench("--accounts", 1000, "--rate", 20000, "--seconds", 150, "--warmup", 4, "--ramp", "--workload", "steady", "--check-later")
    def traffic(part):
        f=lambda: east.total("service_log_end_bytes:shard", ["matching-0"])
        at=f(); wait(lambda: f()>at+BUDGET*part, 40, .5); show()
    traffic(1.1)
    west.launcher="./kestrel"
    for n in list(west.nodes): west.kill(n)
    west.up(but=["spare-0","matching-1","settlement-1"]); say("standby upgraded, one twin of each down")
    def du():
        print({k:v for k,v in west.metrics("matching-0").items() if "log_start" in k or "log_end" in k or "disk" in k}, subprocess.run("du -k --max-depth=2 .",shell=True,cwd=west.path/"data/matching-0",capture_output=True,text=True).stdout.split(),flush=True)
    traffic(.7); du(); traffic(.8); du(); west.kill("funds-2"); traffic(.6); du()
    print([l[11:200] for l in west.notes("matching-0").splitlines()][-8:])
    say(deposit(east,"a"))
    a=east.run("ledger",timeout=20).stdout
    load.kill(); east.kill(*east.nodes)
    d=west.run("standby","promote","--force",timeout=50); say(d.returncode,d.stdout,d.stderr)
    for n in "matching-1","settlement-1","funds-2": west.node(n)
    say(west.run("venue","open",timeout=30), deposit(west,"b"))
    time.sleep(4); du()
    for n in "matching-1","settlement-1": print(n, [l[11:200] for l in west.notes(n).splitlines()][-9:])
    say(west.run("status",timeout=10).stdout)
    west.kill("matching-0","settlement-0"); say(deposit(west,"c"))
    for n in "matching-1","settlement-1": print(n, [l[11:200] for l in west.notes(n).splitlines()][-4:],flush=True)
    b=west.run("ledger",timeout=20); say(len(a),len(b.stdout),b.stdout.startswith(a),b.stderr[-400:])
    for n in "matching-1","settlement-1","funds-2": print(n, [l[11:200] for l in west.notes(n).splitlines()][-6:])
    return False,"done"
main(stage, 220)
