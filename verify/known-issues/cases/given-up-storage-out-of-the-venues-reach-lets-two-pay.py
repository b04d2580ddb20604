#!/usr/bin/python3
"""The archive is on a network mount whose server fails. The operator gives it up as the manual says: deletes marks/*/*.archived, and gives
the venue empty storage. It trades on there. The server is repaired where no funds member reaches it, and its backup is restored.
The heir must end the old venue, or stay halted. It opens with no override, and both pay.
In the control the storage is mounted again, and not given up. Needs root and sshfs.
"""
from twosites import *

SFTP = shutil.which("sftp-server", path="/usr/lib/openssh")
if not (SFTP and shutil.which("sshfs")) or subprocess.run(["unshare", "-m", "true"]).returncode:
    unstaged("it needs sshfs, sftp-server and a mount namespace")
if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
programs = []


def mount(exported, point):
    point.mkdir(exist_ok=True)
    near, far = socket.socketpair()
    programs.append(subprocess.Popen([SFTP], stdin=far, stdout=far))
    programs.append(subprocess.Popen(["sshfs", "-f", "-o", "passive", f":{exported}", point], stdin=near, stdout=near))
    until("the mount", lambda: os.path.ismount(point), 10)


def unmount(point):
    subprocess.run(["umount", "-l", point])
    while programs:
        programs[-1].kill(), programs.pop().wait()


with scratch() as folder:
    old, new = Site(folder / "old", 0).create(start=False), Site(folder / "new", 1)
    link, exported, point, fresh = old.dir / "archive", folder / "exported", folder / "mounted", folder / "fresh"
    exported.mkdir(), shutil.rmtree(link, ignore_errors=True), link.symlink_to(point)
    try:
        mount(exported, point)
        old.run("up"), old.fund(), old.run("backup"), old.run("down")
        unmount(point)
        if not CONTROL:
            (fresh / "ledger").mkdir(parents=True), link.unlink(), link.symlink_to(fresh)
            for mark in old.dir.glob("data/*/marks/*/*.archived"):
                mark.unlink()
            # The members' machine then has neither the server's folder nor any later mount.
            subprocess.run(["unshare", "-m", "sh", "-c", 'mount -t tmpfs none "$0" && "$@"', exported, KESTREL, "up", "--dir", old.dir], check=True, capture_output=True)
        old.run("up"), old.transfer("deposit", "later", [(77, "USD", 5)])
        mount(exported, point)
        time.sleep(3)
        say(new.restore(point).said)
        new.run("up")
        opened = new.run("venue open", check=False)
        if opened.returncode:
            verdict(0 if "archive" in opened.said else 2, "the restored venue stays halted: " + opened.said)
        paid = [site.withdraw(f"all-{site.dir.name}", 20, 9 * 10**6, limit=6) for site in (new, old)]
        verdict(int(paid[1][0] == 200) if paid[0][0] == 200 else 2, f"of 10 million, the new pays 9: {paid[0]}, and the old: {paid[1]}")
    finally:
        old.kill(), new.kill(), unmount(point)
