"""Backups that wait for settlement's snapshot, beside a tight archive and a killed funds leader. Each is checked, and the last is restored."""
from model import *
import threading
def case(folder):
    m=Model(); kw=dict(archive_funds_days=0) if "days0" in sys.argv else dict(archive_funds_bytes=65536)
    v=create(Venue(folder/"k"),"--partitions",2 if "two" in sys.argv else 1,segment_bytes=16384,funds_segment_bytes=8192,shard_replay_bytes=10000,backup_interval_ms=0,disk_budget_bytes=6<<20,resume_grace_ms=500,**kw); say("up")
    t=threading.Thread(target=m.trade,args=(v,24000,500)); t.start(); bad=0; n=0
    while t.is_alive():
        b=time.time(); d=v.run("backup",check=False); say("backup",d.returncode,f"{time.time()-b:.1f}s",d.said[-200:]); n+=1
        for b in sorted((v.dir/"archive/backups").glob("*/manifest")):
            d=kestrel("restore","--from",b.parent,check=False); bad+=d.returncode!=0
            say("  check",b.parent.name,b.stat().st_size,d.returncode,d.said.replace(str(folder),"")[-330:] if d.returncode or "gap" in d.said else "")
        if n==3:
            p=next(p for p in v.processes() if p["name"]=="funds-0"); os.kill(p["pid"],9); v.up()
    before=m.feed(v,"ledger","records"); d=v.run("down",check=False); say("down",d.returncode,d.said); v.kill()
    w=Venue(folder/"r",1).restore(v,sorted((v.dir/"archive/backups").iterdir())[0]); w.up()
    after=m.feed(w,"ledger","records"); say(len(before),len(after),before==after); d=w.run("audit",check=False); say(d.returncode,d.said[-200:])
    return bad>0 or before!=after or d.returncode!=0,f"{bad} failed checks"
main(case)
