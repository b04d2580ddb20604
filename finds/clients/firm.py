"""Runs a firm's Java program, from its source, against a venue of shop.py."""
import json, os, re, signal, subprocess
from contextlib import contextmanager
from pathlib import Path


def processes(venue):
    return json.loads(venue.run('status', '--json').stdout)['processes']


def start_java(venue, source, *arguments, key='trader'):
    """The program's arguments are the binary addresses, the HTTP addresses, a key's id and secret, and then these."""
    jdk = subprocess.run(['./kestrel', 'jdk'], capture_output=True, text=True).stdout.strip()
    jars = max(Path('.kestrel').glob('*/lib/kestrel-client-*.jar'), key=lambda jar: jar.stat().st_mtime).parent
    binary = re.findall(r'client\w* = "([^"]+)"', Path(venue.dir, 'cluster.toml').read_text())
    return subprocess.Popen(
        [f'{jdk}/bin/java', '--enable-native-access=ALL-UNNAMED', '--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED',
         '-cp', f'{jars}/*', str(Path(__file__).parent / source), ','.join(binary), ','.join(venue.urls), *venue.key(key),
         *map(str, arguments)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def expect(program, word):
    """Prints the program's lines up to one that starts with the word, and returns the rest of that."""
    for line in program.stdout:
        print(line, end='')
        if line.startswith(word):
            return line[len(word):].strip()
    raise RuntimeError(f'the program ended before it said {word}')


def go_on(program):
    program.stdin.write('\n')
    program.stdin.flush()


@contextmanager
def away(venue, partition):
    """Pauses the members of a funds partition."""
    members = [p['pid'] for p in processes(venue) if p['role'] == 'funds' and p['partition'] == partition]
    assert len(members) == 3, members
    try:
        for pid in members:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in members:
            os.kill(pid, signal.SIGCONT)
