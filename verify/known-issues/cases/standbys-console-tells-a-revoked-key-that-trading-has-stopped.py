#!/usr/bin/python3
"""An operator watches a healthy standby's console, and that key is revoked at the live site. The page must be signed out (401) within seconds,
and not be told `not_ready`, which it words as "Trading has stopped". Nor must a mistyped key be told so. The control asks the live site.
"""
from twosites import *


def ask(site, key):
    connection = http.client.HTTPConnection(site.processes()["gateway-0"]["http"], timeout=15)
    connection.request("GET", "/console/state", headers={"Authorization": "Bearer " + key})
    answer = connection.getresponse()
    body = json.load(answer)
    return answer.status, body.get("error") or body.get("outline")


with scratch() as folder:
    live = Site(folder / "east", 0).create()
    standby = Site(folder / "west", 1).follow(live)
    site = live if CONTROL else standby
    live.run("key issue", "night", "--access", "operate", "--accounts", "all", "--out", live.dir / "credentials/night.toml")
    key = live.key("night")
    until("the key to be served", lambda: ask(site, key)[0] == 200, 15)
    live.run("key revoke", "night")
    until("", lambda: ask(site, key)[0] == 401, 10)
    good, revoked, mistyped = (ask(site, shown) for shown in (live.key(), key, live.key()[:-1]))
    verdict(int(revoked[0] != 401), f"a good key gets {good}, the revoked one {revoked}, a mistyped one {mistyped}")
