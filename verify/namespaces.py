"""Machines for the scripts beside this file: network namespaces on one bridge. They end with the script, and need root."""

import os
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
DIES_WITH_PARENT = ["setpriv", "--pdeathsig", "KILL"]
CUTS = """table bridge cuts {
    set victims { type ipv4_addr; }
    chain forward {
        type filter hook forward priority 0;
        ip saddr @victims ip daddr != @victims drop
        ip daddr @victims ip saddr != @victims drop
    }
}
"""


def launcher() -> list[str]:
    """The command kestrel. The checkout's own launcher would read all the sources once for each process."""
    lib = subprocess.check_output([ROOT / "kestrel", "lib"], text=True).strip()
    return ["bash", "-c", 'source "$0" && find_jdk && launch "$@"', str(ROOT / "install/launch.sh"), lib, str(Path(lib).with_name("cache"))]


def enter_own_namespace() -> None:
    """Starts the script again where it cannot touch the machine's own network."""
    if os.environ.get("KESTREL_ISOLATED_PID") != str(os.getpid()):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"KESTREL_ISOLATED_PID": str(os.getpid())})


def ip(commands: str, *prefix: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


class Network:
    """The script's own namespace holds the bridge, and reaches every host even during a cut."""

    def __init__(self) -> None:
        # By address, a process that keeps the host's namespace alive.
        self.holders: dict[str, int] = {}
        ip("link set lo up\nlink add hub type bridge\naddr add 10.99.0.1/16 dev hub\nlink set hub up\n")

    def add_host(self) -> str:
        number = len(self.holders)
        address = f"10.99.{1 + number // 200}.{1 + number % 200}"
        holder = subprocess.Popen([*DIES_WITH_PARENT, "unshare", "-n", "sleep", "infinity"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.002)
        self.holders[address] = holder.pid
        ip(f"link add v{number} type veth peer name eth0 netns {holder.pid}\nlink set v{number} master hub up\n")
        ip(f"link set lo up\naddr add {address}/16 dev eth0\nlink set eth0 up\n", *self.inside(address))
        return address

    def inside(self, address: str) -> list[str]:
        """What to put before a command, so that it runs on that host."""
        return [*DIES_WITH_PARENT, "nsenter", "-t", str(self.holders[address]), "-n"]

    def cut(self, addresses: list[str]) -> None:
        """Drops all packets between these hosts and the others, until heal."""
        rules = f"{CUTS}add element bridge cuts victims {{ {', '.join(addresses)} }}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def heal(self) -> None:
        subprocess.run(["nft", "delete", "table", "bridge", "cuts"], check=True)
