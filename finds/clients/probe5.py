from shop import *
from firm import *
def case(v):
    v.start()
    v.deposit([(a,s,1000000) for a in range(1,9) for s in ('BTC','USD')])
    old=v.socket('market?pairs=BTC-USD',0)
    for i in range(3): v.order(1,'buy',price='100',quantity='1'); v.order(2,'sell',price='100',quantity='1')
    v.k('pair','relist','BTC-USD','--tick-size','0.1')
    v.order(1,'buy',price='100',quantity='1'); v.order(2,'sell',price='100',quantity='1')
    v.k('pair','relist','BTC-USD','--tick-size','1')
    new=v.socket('market?pairs=BTC-USD',1); time.sleep(1)
    v.k('reverse','--pair','BTC-USD','--trade',1);v.k('reverse','--pair','BTC-USD','--trade',4)
    v.order(1,'buy',price='100',quantity='1'); v.order(2,'sell',price='100',quantity='1');v.k('reverse','--pair','BTC-USD','--trade',5); time.sleep(2)
    for s in old,new: print([(m['type'],m.get('trade',{}).get('trade_seq')) for m in s.messages],s.closed)
    p=start_java(v,'Probe2.java'); expect(p,'result'); p.kill()
run(case)
