"""Other programs that cases need: Java sources and C libraries of this folder, and namespaces."""
import os
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent


def java(source, *arguments):
    """The command that runs a Java file against the product's jars."""
    jdk = subprocess.run(["./kestrel", "jdk"], capture_output=True, text=True, check=True).stdout.strip()
    jars = max(Path(".kestrel").glob("*/lib"), key=lambda folder: folder.stat().st_mtime)
    return [f"{jdk}/bin/java", "--enable-native-access=ALL-UNNAMED", "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED", "-cp", f"{jars}/*",
            HERE / source, *map(str, arguments)]


def cut_links(folder, these, those):
    """In a cluster that has ailments=1. It replaces any earlier cut of these processes."""
    subprocess.run(java("CutLinks.java", folder, ",".join(these), ",".join(those)), check=True, timeout=90)


def library(source, folder):
    """Builds a library for LD_PRELOAD, and returns its path."""
    built = f"{folder}/{source}.so"
    subprocess.run(["gcc", "-std=gnu11", "-shared", "-fPIC", HERE / source, "-o", built, "-ldl"], check=True)
    return built


def enter_namespaces():
    """Starts the case again with a network and mounts of its own, so that it can change them. That needs root."""
    if os.environ.get("IN_NAMESPACES") != str(os.getpid()):
        unshare = ["unshare", "--net", "--mount", "--propagation", "private"]
        if subprocess.run([*unshare, "true"], stderr=subprocess.DEVNULL).returncode:
            print("it needs root, for namespaces of its own")
            sys.exit(2)
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {"IN_NAMESPACES": str(os.getpid())})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
