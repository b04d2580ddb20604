"""Frequent backups with a tight archive, a settlement lag, kills and an absent partition. Each kept backup is checked, and the last restored."""
from model import *
import threading
def show(d): say(d.returncode,d.said[-500:])
def case(folder):
    m=Model(); kw=dict(archive_funds_days=0) if "days0" in sys.argv else dict(archive_funds_bytes=65536)
    v=create(Venue(folder/"k"),"--partitions",2,segment_bytes=16384,funds_segment_bytes=16384,snapshot_interval_ms=6000,backup_interval_ms=8000,disk_budget_bytes=8<<20,resume_grace_ms=1000,**kw); say("up")
    P=v.processes(); say([(p["name"],p["role"]) for p in P])
    def sig(test,s):
        for p in P:
            if test(p): os.kill(p["pid"],s)
    def backups(label):
        for b in sorted((v.dir/"archive/backups").iterdir()):
            if (b/"manifest").exists():
                size=(b/"manifest").stat().st_size
                d=kestrel("restore","--from",b,check=False)
                say(label,b.name,size,"still there" if (b/"manifest").exists() else "dropped",d.returncode,d.said[-330:])
    m.trade(v,3000,300); backups("plain")
    sett=lambda p:p["name"].startswith("settle")
    sig(sett,signal.SIGSTOP); m.trade(v,9000,900); sig(sett,signal.SIGCONT)
    show(v.run("backup",check=False)); backups("lag")
    m.trade(v,1500,300); m.check(v,"live",cli=False)
    away=lambda p:p["role"]=="funds" and p.get("partition")==1
    say([p["name"] for p in P if away(p)]); sig(away,signal.SIGKILL); time.sleep(4)
    for _ in range(3): show(v.run("backup",check=False))
    backups("away"); show(v.run("backup","--to",folder/"b",check=False)); show(kestrel("restore","--from",folder/"b",check=False))
    show(v.run("status",check=False)); v.kill()
    w=Venue(folder/"r",1).restore(v,v.dir/"archive"); w.up(); m.check(w,"restored",cli=False); show(w.run("audit",check=False))
    return m.bad>0,f"{m.bad} mismatches"
main(case)
