from shop import *
import shop
def sh(m): return '|'.join(f'{k}={v}' for k,v in m.items() if k not in (8,9,10,49,52,56,60,34))
def case(v):
    v.start(pairs=PAIRS+'ETH-USD,ETH,USD,0.01,0.001,2,5\n',assets=ASSETS+'ETH,8\n')
    v.deposit([(a,s,1000000) for a in range(1,9) for s in ('BTC','USD','ETH')])
    t=Fix(v,'T'); c=Fix(v,'C','KESTREL-COPY',1); ws=v.socket(); ws.call('sync'); md=v.socket('market?pairs=BTC-USD,ETH-USD&with_orders=true')
    seen={t:0,c:0,ws:0,md:0}
    def dump(name):
        t.sync();c.sync();ws.call('sync');print('==',name)
        for n,s in (('T',t),('C',c)):
            for m in s.messages[seen[s]:]:
                if m[35] not in '01A' or len(m[35])>1: print(n,sh(m))
            seen[s]=len(s.messages)
        for m in md.messages[seen[md]:]: print('M',json.dumps(m)[:230])
        seen[md]=len(md.messages)
    def quote(acc,i,sym='BTC-USD',bid=90,ask=110,more=()):
        t.send('i',(117,i),(1,acc),*more,(296,1),(302,1),(304,1),(295,1),(299,1),(55,sym),(132,bid),(133,ask),(134,1),(135,1))
    def o(n,acc,side,q,*more,sym='BTC-USD'): t.request('D',(11,n),(1,acc),(55,sym),(54,side),*([(38,q)] if q else []),*more)
    quote(1,100);quote(2,100);o('a',3,1,1,(40,2),(44,80));o('b',4,2,1,(40,2),(44,120)); o('s',4,2,1,(40,3),(99,70))
    o('x',5,1,'0.5',(40,2),(44,110))
    dump('placed')
    v.k('pair','relist','BTC-USD','--tick-size','0.1'); time.sleep(.5)
    dump('relisted')
    quote(1,50); dump('old quote id')
    print(v.api('orders/closed?account=3&pair=BTC-USD'))
    t.request('F',(11,'ca'),(41,'a'),(1,3),(55,'BTC-USD')); t.send('H',(11,'a'),(1,3)); t.send('Z',(117,200),(1,2),(298,4)); dump('after')
    quote(1,300);quote(2,300);o('a2',3,1,1,(40,2),(44,80))
    v.k('reverse','--pair','BTC-USD','--trade',1); dump('reverse')
    v.k('pair','delist','BTC-USD'); time.sleep(.5); dump('delisted')
    quote(1,400);o('a3',3,1,1,(40,2),(44,80)); t.send('Z',(117,401),(1,1),(298,4)); dump('on delisted')
    v.k('pair','add','BTC-USD','--base','BTC','--quote','USD','--tick-size','1','--lot-size','0.01'); time.sleep(.5); quote(1,500); dump('back')
    v.k('pair','relist','ETH-USD','--tick-size','0.1'); time.sleep(.5); dump('relist of unused pair')
    o('e',3,1,1,(40,2),(44,80),sym='ETH-USD'); dump('first order')
    # newer types, reversed
    S='ETH-USD'
    o('ice',1,2,5,(40,2),(44,100),(111,1),sym=S); o('amt',2,1,None,(40,1),(152,250),sym=S); dump('ice')
    o('oco',3,2,4,(40,2),(44,99),(9007,'Y'),(99,85),(9008,84),sym=S); o('b1',4,1,1,(40,2),(44,99),sym=S); o('tr',5,2,2,(40,3),(211,5),(836,0),sym=S);dump('oco')
    for n in (1,3,4): v.k('reverse','--pair',S,'--trade',n)
    dump('rev')
    t.send('H',(11,'amt'),(1,2));t.send('H',(11,'oco'),(1,3));t.send('H',(11,'tr'),(1,5));t.send('H',(11,'ice'),(1,1)); dump('status')
    o('b2',4,1,1,(40,2),(44,85),sym=S);o('s2',6,2,'0.5',(40,2),(44,85),sym=S); dump('trigger')
    for n in (4,6): print(v.run('reverse','--pair',S,'--trade',n).stderr)
    v.k('reverse','--pair',S,'--trade',7)
    dump('rev2')
run(case)
