#!/bin/bash
# go.sh SEED PARTITIONS SECONDS FAULTS ...: records and judges one storm
F=$(dirname "$0"); timeout 500 unshare -m ns $F/storm.py "$@" > $F/runs/s$1.log 2>&1; python3 $F/storm_judge.py $F/runs/s$1 >> $F/runs/s$1.log 2>&1
