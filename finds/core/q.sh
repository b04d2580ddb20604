#!/bin/bash
# q.sh NAME COMMAND...: one cluster at a time
F=$(dirname "$0"); n=$1; shift; BASE_PORT=5000 flock $F/runs/lock bash -c '"$@"; echo "exit $?"' q "$@" >> $F/runs/$n.out 2>&1
