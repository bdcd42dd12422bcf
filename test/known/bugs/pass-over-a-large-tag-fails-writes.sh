#!/bin/bash
# A race.
# Three disks of 2 GB, no fault. One writer, one command at a time, overwrites 2,800 values of 200 KB under one hash tag (28% of a disk).
# No write may get an error but "the disk is full". CONTROL=1 gives them 16 GB. Needs root, and 8 GB of memory.
. "$(dirname "$0")/../lib.sh"
inside --mount; export GOMAXPROCS=2; trap 'umount -l "$W"/n? 2>/dev/null; cleanup' EXIT
for i in 1 2 3; do mkdir $W/n$i; mount -t tmpfs -o size="$([ -n "${CONTROL:-}" ] && echo 16000 || echo ${MB:-2000})M,mode=700" tmpfs $W/n$i || broken mount; done
cluster 3
python3 - $P <<'PY'
import sys,os,time,collections
from wire import Wire
c=Wire(int(sys.argv[1])+1); st=collections.Counter(); end=time.time()+35; i=0; worst=0; v=os.urandom(1<<21)
while time.time()<end:
    t=time.time(); o=i*7919%(1<<20); x=c("SET","{t}%d"%(i%2800),v[o:o+200000]); i+=1; st[x[:30]]+=1; worst=max(worst,time.time()-t)
print(dict(st),"longest wait %.2f s"%worst); sys.exit(10 if any(k[:1]==b"-" and b"disk is" not in k for k in st) else 0)
PY
rc=$?; grep -hE "level=(WARN|ERROR)|took slots" $W/n?.log | sort | tail -${LOG:-0} | cut -c17-200; verdict $rc
