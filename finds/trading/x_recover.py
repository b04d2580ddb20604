#!/usr/bin/python3
from twosites import *
with scratch(400) as folder:
    old = Site(folder / "old", 0).create("--partitions", 2, "--witness", folder / "witness").fund(4)
    old.run("key issue", "leaked", "--access", "trade", "--accounts", "all")
    def stop():
        for words in (("account freeze", 1), ("pair state", "ETH-USD", "halted"), ("key revoke", "leaked")):
            say(old.run(*words).said)
    if CONTROL: stop()
    old.kill("funds-0", "funds-1")
    for name in ("funds-0", "funds-1"): shutil.rmtree(old.dir / "data" / name)
    if not CONTROL: stop()
    old.order(3, "buy", 100, 1)
    time.sleep(1)
    old.kill("gateway-0")
    d = old.run("force-recover", "--list", folder / "lost.csv", check=False); say(d.stdout, d.stderr)
    say((folder / "lost.csv").read_text())
    code = re.search(r"--accept-loss (\S+)", d.stdout + d.stderr)[1]
    say(old.run("force-recover", "--accept-loss", code, "--to", folder / "backup").said)
    old.kill()
    new = Site(folder / "new", 2)
    d = new.restore(folder / "backup", "--keep-keys", "operator,leaked", check=False); say(d.returncode, d.stdout, d.stderr)
    new.run("up")
    say(new.run("account frozen").stdout, new.run("key list").stdout, new.run("pair list").stdout)
    say(new.run("venue rebook", check=False).said)
    say(new.run("venue open", check=False).said)
    time.sleep(2)
    say(new.order(1, "buy", 100, 1), new.order(3, "buy", 100, 1, "ETH-USD"), new.withdraw("w", 1, 500))
    say(new.run("operations").stdout)
