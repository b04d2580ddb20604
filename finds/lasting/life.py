from model import *
from bucket import Bucket
NEW,OLD=rig.KESTREL,os.environ["KESTREL_0_7_0"]
def show(d): say(d.returncode,d.said[-700:])
def case(folder):
    m=Model(); rig.KESTREL=OLD
    v=create(Venue(folder/"k"),segment_bytes=2048,funds_segment_bytes=4096,snapshot_interval_ms=15000,restore_copy_bytes=20000); say("up")
    m.trade(v,4000); m.check(v,"0.7.0",cli=False); m.reverse(v)
    show(v.run("backup")); v.run("down"); rig.KESTREL=NEW; v.up(); say("new")
    m.trade(v,2500); m.check(v,"upgraded"); m.reverse(v); say(shape(v.dir/"archive")); show(v.run("backup"))
    v.run("down"); rig.KESTREL=OLD; show(kestrel("restore","--from",v.dir/"archive",check=False)); v.up(); m.trade(v,1000); m.check(v,"back",cli=False)
    v.run("down"); rig.KESTREL=NEW; v.up(); v.run("upgrade finalize"); m.trade(v,1500); show(v.run("backup")); m.trade(v,500)
    say([(p.name,(p/"manifest").stat().st_size) for p in (v.dir/"archive/backups").iterdir()])
    v.run("down"); v.kill(); show(kestrel("restore","--from",v.dir/"archive",check=False))
    w=Venue(folder/"r",1).restore(v,v.dir/"archive"); w.up(); m.check(w,"restored")
    show(w.run("venue rebook",check=False)); show(w.run("venue open",check=False)); m.trade(w,1500); m.reverse(w)
    show(w.run("backup",check=False))
    b=Bucket(BASE_PORT+190); show(w.run("archive",*b.options(folder),check=False)); w.run("down"); show(w.run("archive",check=False)); w.up()
    m.check(w,"bucket"); 
    b.seconds=.12; m.check(w,"slow bucket",cli=False,accounts=[3,2**35,77]); b.seconds=0
    for k in b.names("merged"):
        if m.r.random()<.3: x=bytearray(b.objects[k]); x[m.r.randrange(len(x))]^=4; b.objects[k]=bytes(x)
    m.check(w,"damaged merged"); time.sleep(5); n=len(b.requests); time.sleep(4); say("idle requests",collections.Counter((c,k.split("/")[1] if "/" in k else k) for c,k in b.requests[n:])); m.check(w,"again",cli=False)
    show(kestrel("restore","--from",w.dir/"credentials/archive.toml",check=False))
    show(w.run("audit",check=False))
    return m.bad>0,f"{m.bad} mismatches"
main(case)
