from shop import *
from firm import *
def case(v):
    v.start(more=['--partitions',2])
    v.deposit([(a,s,1000000) for a in range(1,9) for s in ('BTC','USD')])
    p=start_java(v,'Probe.java',key='operator'); expect(p,'result'); p.kill()
    print([(p['name'],p['state']) for p in processes(v) if p['state']!='live'])
run(case)
