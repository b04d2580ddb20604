"""What a cluster's first gateway tells the web console."""
import json, tomllib, urllib.error, urllib.request


def console_state(folder):
    """The status and the answer."""
    key = tomllib.loads((folder / "credentials/operator.toml").read_text())
    gateway = next(p for p in tomllib.loads((folder / "cluster.toml").read_text())["process"] if p["role"] == "gateway")
    request = urllib.request.Request(f"http://{gateway['http']}/console/state", headers={"Authorization": f"Bearer {key['id']}:{key['secret']}"})
    try:
        return 200, json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30))
    except urllib.error.HTTPError as answer:
        return answer.code, json.load(answer)
