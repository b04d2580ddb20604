import json, subprocess, sys, time
from venue import *
PART = 1024
BUDGET = SIZES["disk_budget_bytes"] // PART
def stage(scratch, control):
    east, west = Site(scratch, "east"), Site(scratch, "west")
    east.create("--matching", 2, "--gateways", 1, "--partitions", int(os.environ.get("P",1)), **scaled(PART), backup_interval_ms=0, resume_grace_ms=1000,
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
    load = east.bench("--accounts", 2000, "--rate", 12000, "--seconds", 200, "--warmup", 4, "--ramp", "--workload", "steady", "--check-later")
    def traffic(part):
        f=lambda: east.total("service_log_end_bytes:shard", ["matching-0"])
        at=f(); wait(lambda: f()>at+BUDGET*part, 45, .5); show()
    traffic(.1)
    say("settlement-1 down"); west.kill("settlement-1"); traffic(1.2)
    west.node("settlement-1"); say("up"); traffic(.5)
    say("matching-1 down"); west.kill("matching-1"); traffic(1.2)
    west.node("matching-1"); traffic(.3)
    load.kill()
    say(bool(wait(lambda: standby().get("ready"), 20, 1)), deposit(east,"a")); show()
    say("settlement-0, matching-0 down"); west.kill("settlement-0","matching-0"); time.sleep(3); show()
    for n in west.nodes:
        if west.runs(n) or n.endswith("0"): print(n, [l[:260] for l in west.notes(n).splitlines() if not " INFO" in l][-5:])
    a=east.run("ledger").stdout
    d=west.run("standby","promote","--timeout",20,timeout=50); say(d.returncode,d.stdout,d.stderr)
    say(deposit(west,"b"))
    b=west.run("ledger"); say(len(a),len(b.stdout),b.stdout.startswith(a),b.stderr[-400:])
    west.node("settlement-0"); west.node("matching-0"); time.sleep(8)
    d=west.run("audit",timeout=60); say(d.returncode,d.stdout[-1200:],d.stderr[-600:])
    return False,"done"
main(stage, 400)
