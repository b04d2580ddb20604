#!/usr/bin/python3
"""A new member dies while `partition add` copies, so the cluster calls the split off. The operator gives that member another
address with `process replace`, as for any lost machine, and runs `partition add` again. If that fails, they run `--abort`
and start afresh. One of the two must add the partition.

With `control`, the operator leaves `process replace` out, and only aborts and starts afresh.
"""
import sys

sys.dont_write_bytecode = True
from net import NET, OPERATOR, main, shell
from rig import Folder, NotStaged, need, say

HERE = OPERATOR + "/z"


def stage(scratch, control):
    def run(*words):
        done = k.run(*words)
        say(*words, "->", done.returncode, (done.stderr if done.returncode else done.stdout).strip().splitlines()[-1:])
        return done

    shell("ip", "addr", "add", NET + "3/24", "dev", "hub")
    k = Folder(scratch)
    k.create("--test", "--no-tls", "--hosts", HERE, command="init", replace_twin_ms=5000, slow_margin_ms=2000)
    k.must("up")
    k.fund(4)
    add = ["partition", "add", "--hosts", f"{HERE},{HERE},{HERE}", "--timeout", 30]
    first = k.begin(*add)
    need(lambda: any("starts afresh" in k.notes(f"funds-{n}") for n in (3, 4, 5)), 60, "the copying", 0.003)
    k.kill("funds-5")
    say(told := first.communicate(timeout=60)[0].splitlines()[-1])
    if "called the new partition off" not in told:
        raise NotStaged("the split was not called off")
    if not control:
        run("process", "replace", "funds-5", "--host", NET + "3/z", "--timeout", 15)
        if run(*add).returncode == 0:
            return False, "the rerun added the partition"
    run("partition", "add", "--abort")
    if run(*add).returncode == 0:
        return False, "the partition was added after an abort"
    run("process", "remove", "funds-5")
    run("partition", "add", "--abort")
    run("process", "remove", "funds-5")
    k.must("down")
    k.must("up")
    last = run(*add)
    return True, f"no partition was added by a rerun or after an abort; after a restart of everything too: {last.stderr.strip().splitlines()[-1:]}"


main(stage, 240)
