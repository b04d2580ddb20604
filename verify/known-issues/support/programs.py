"""Builds the C libraries of this folder."""
import os
import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent


def library(source, folder):
    """Builds a library for LD_PRELOAD, and returns its path."""
    built = f"{folder}/{source}.so"
    subprocess.run(["gcc", "-std=gnu11", "-shared", "-fPIC", HERE / source, "-o", built, "-ldl"], check=True)
    return built
