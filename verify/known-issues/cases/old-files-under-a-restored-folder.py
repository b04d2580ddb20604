#!/usr/bin/env python3
"""Step 3 of a restore, done with `cp -a` onto a host that still has its old data folder, brings the undone history back.

`restore` puts `admitted` into each funds member's folder, and a folder with that file is not examined.
With "control" the old folder is removed before the copy. With "log" only log/ and snapshots/ are old (a disk of their own).
With "all" the copy goes over the old folder on all three funds hosts.
"""
import json, shutil, tomllib, urllib.error, urllib.request
from rig import *
MEMBER = "funds-1"

def euros(url, folder, account):
    key = tomllib.loads((folder / "credentials" / "operator.toml").read_text())
    ask = urllib.request.Request(f"{url}/v1/balances?account={account}", headers={"Authorization": f"Bearer {key['id']}:{key['secret']}"})
    try:
        return next((row["total"] for row in json.load(urllib.request.urlopen(ask, timeout=15))["balances"] if row["asset"] == "EUR"), "0")
    except urllib.error.HTTPError as error:
        return f"HTTP {error.code}"
    except OSError:
        return "no answer"

def deposit(c, account, amount):
    c.must("deposit", "--file", c.file("d.csv", f"account,asset,amount\n{account},EUR,{amount}\n"), "--batch", f"for-{account}")

def stage(c):
    c.start(funds_segment_bytes=65536, snapshot_interval_ms=1000)
    everyone = list(c.processes())
    c.must("backup", "--to", c.scratch / "backup")
    c.must("send", "--file", c.orders(5000))
    for _ in range(3):
        c.must("hand-over")
    deposit(c, 7, 999)
    time.sleep(4)
    c.must("down")
    old, c.dir = c.dir, c.scratch / "restored"
    c.must("restore", "--from", c.scratch / "backup", "--no-archive")
    data, disk = c.dir / "data" / MEMBER, c.scratch / "disk"
    if "control" not in sys.argv:
        shutil.copytree(old / "data" / MEMBER, disk)
    if "log" in sys.argv:
        c.must("up"); c.must("venue", "open"); deposit(c, 8, 555)
        c.kill(MEMBER)
        for part in "log", "snapshots":
            shutil.rmtree(data / part)
            (disk / part).rename(data / part)
    else:
        shutil.copytree(data, disk, dirs_exist_ok=True)
        shutil.rmtree(data)
        disk.rename(data)
    for other in ("funds-0", "funds-2") if "all" in sys.argv else ():
        shutil.copytree(c.dir / "data" / other, old / "data" / other, dirs_exist_ok=True)
        shutil.rmtree(c.dir / "data" / other)
        (old / "data" / other).rename(c.dir / "data" / other)
    up = c.run("up", "--timeout", 30)
    print("up:", up.returncode, up.said)
    time.sleep(5)
    for name in ("funds-0", "funds-1", "funds-2"):
        print(f"{name}:", *c.notes(name).splitlines()[-7:], sep="\n  ")
    states = c.processes()
    ended = [name for name, p in states.items() if p["state"] == "down" and name != MEMBER]
    url = states["gateway-0"]["endpoints"]["http"]
    new, undone = euros(url, c.dir, 7), euros(url, old, 7)
    return undone != "HTTP 401" or new != "0" or bool(ended), (
        f"expected 0 for the new key, 401 for the revoked key, and no other process to end; the revoked key reads {undone} for the undone deposit, "
        f"the new key reads {new}, and {ended or 'none'} ended")

main(stage, 400)
