#!/bin/bash
# A race.
# Two disks of three are small. One small node is stopped, a loader fills the other until it is refused, and goes on trying.
# The stopped node is started again. After that every confirmed key must be readable and deletable. Needs root.
# A race: it shows in about 2 runs of 3. CURE=1 also restarts every node. CONTROL=1 keeps the node running. SIZES (MB), VALUE (bytes), TAG ('' spreads the keys) and WRITERS vary it.
. "$(dirname "$0")/../lib.sh"
inside --mount; export GOMAXPROCS=2; trap 'umount -l "$W"/n? 2>/dev/null; cleanup' EXIT
n=0; for s in ${SIZES:-60 60 600}; do n=$((n+1)); mkdir $W/n$n; mount -t tmpfs -o size=${s}M,mode=700 tmpfs $W/n$n || broken mount; done
cluster $n; [ -n "${CONTROL:-}" ] || stop n2
python3 - $P $W "${TAG-{t\}}" ${VALUE:-200000} ${WRITERS:-12} <<'PY' &
import sys,os,time,threading,collections
from wire import Wire
P,W,TAG,V,C=int(sys.argv[1]),sys.argv[2],sys.argv[3],int(sys.argv[4]),int(sys.argv[5])
end=time.time()+30; st=collections.Counter(); saved=[]
def work(w):
    global end
    c=Wire(P+3); i=0
    while time.time()<end:
        k="%s%d.%d"%(TAG,w,i); x=c("SET",k,os.urandom(V)); st[x[:30].decode()]+=1
        if x==b"+OK": saved.append(k); i+=1; continue
        if b"disk is full" in x and st[x[:30].decode()]>100 and not os.path.exists(W+"/full"): open(W+"/full","w"); end=time.time()+6
        time.sleep(.005)
ts=[threading.Thread(target=work,args=(w,)) for w in range(C)]; [t.start() for t in ts]; [t.join() for t in ts]; print(dict(st))
c=Wire(P+3); stop=time.time()+int(os.environ.get("PATIENT",8)); left=saved
while left and time.time()<stop:
    time.sleep(1); [c.send("STRLEN",k) for k in left[:50] if TAG]
    if TAG: left=[] if [c.read() for k in left[:50]]==[b":%d"%V]*len(left[:50]) else left
    else: [c.send("STRLEN",k) for k in left]; left=[k for k in left if c.read()!=b":%d"%V]
print(len(left),"of",len(saved),"confirmed keys cannot be read; DEL:",left and c("DEL",left[0])[:40]); sys.exit(10 if left else 0)
PY
L=$!; for _ in {1..300}; do [ -e $W/full ] && break; sleep 0.1; done; [ -n "${CONTROL:-}" ] || start n2 2; wait $L; rc=$?
$BIN status --addr $ALL 2>/dev/null | grep -E '^(Slots|n[0-9])'; for i in $(seq $n); do metrics $i | grep '^regrid_live_bytes'; done | paste -sd' '
[ -z "${CURE:-}" ] || { for i in $(seq $n); do stop n$i; start n$i $i; done; sleep 12; echo "after a restart of each node: $(ask 3 "STRLEN {t}0.0")"; }
verdict $rc
