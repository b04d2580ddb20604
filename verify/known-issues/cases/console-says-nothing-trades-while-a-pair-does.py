#!/usr/bin/env python3
"""After `venue halt`, one pair is opened and trades. The console's top line still says "Nothing trades".

It stands for the console's other false statements, which the README lists. It needs chromedriver and Chromium.
"""
import json
import os
import shutil
import subprocess
import time
import urllib.request

from testbed import NotStaged, main, order

PORT = int(os.environ["BASE_PORT"]) + 90


def ask(path, **fields):
    request = urllib.request.Request(f"http://127.0.0.1:{PORT}/{path}", json.dumps(fields).encode(), {"Content-Type": "application/json"})
    return json.load(urllib.request.urlopen(request, timeout=60))["value"]


def stage(cluster):
    if not shutil.which("chromedriver"):
        raise NotStaged("there is no chromedriver")
    subprocess.Popen(["chromedriver", f"--port={PORT}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=os.environ | {"HOME": str(cluster.scratch)})
    cluster.start()
    cluster.deposit([(1, "EUR", 1000)], "opening")
    cluster.must("venue", "halt")
    cluster.must("pair", "state", "GOLD-EUR", "open")
    if cluster.decided("POST", "orders", order(1, 1))[0] != 200:
        raise NotStaged("the pair does not trade")
    flags = ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking", "--disable-component-update",
             "--disable-dev-shm-usage", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
    session = "session/" + ask("session", capabilities={"alwaysMatch": {"goog:chromeOptions": {"args": flags}}})["sessionId"]
    ask(f"{session}/url", url=f"http://{cluster.http[0]}/")
    ask(f"{session}/execute/sync", script="sessionStorage.setItem('kestrel-key', arguments[0])", args=[":".join(cluster.key("operator"))])
    while not ask(f"{session}/execute/sync", script="return document.getElementById('served-by').textContent", args=[]):
        time.sleep(0.5)
    said = ask(f"{session}/execute/sync", script="return document.getElementById('verdict').textContent", args=[])
    return "Nothing trades" in said, f"expected the console to say that a pair trades; it says: {said}"


main(stage, 120)
