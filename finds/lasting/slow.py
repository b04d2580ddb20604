"""A slow bucket cuts pages short, and the index's files are then damaged and deleted."""
from model import *
from bucket import Bucket
def case(folder):
    m=Model(); b=Bucket(BASE_PORT+190); v=Venue(folder/"k"); up=v.up
    v.up=lambda:(v.run("archive",*b.options(folder)),up())
    create(v,segment_bytes=1024,snapshot_interval_ms=3000,resume_grace_ms=500); say("up")
    m.trade(v,5000,700,odd=.006); m.check(v,"fast",cli=False); m.reverse(v); m.reverse(v); time.sleep(5)
    say(collections.Counter(k.split("/")[1]+k[k.rfind("."):] for k in b.names("index")))
    m.r.choice=lambda x,c=m.r.choice: 9 if x==[1,3,7,100] else c(x)
    b.seconds=.1; m.check(v,"slow",cli=False,accounts=[3,2**35,77],feed=False); b.seconds=0
    for k in b.names("index/.*(merged|index)"):
        if m.r.random()<.25: x=bytearray(b.objects[k]); x[m.r.randrange(len(x))]^=4; b.objects[k]=bytes(x)
    b.delete([k for k in b.names("index/.*(merged|index)") if m.r.random()<.1])
    m.check(v,"damaged"); time.sleep(8); n=len(b.requests); time.sleep(4)
    say("idle requests",collections.Counter((c,k.split("/")[1] if "/" in k else k) for c,k in b.requests[n:])); m.check(v,"again",cli=False)
    say(v.notes("settlement-0")[-1200:])
    return m.bad>0,f"{m.bad} mismatches"
main(case)
