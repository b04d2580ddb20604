# closed-loop clients of every API through a split
from shop import *
from firm import *
import itertools
def case(v):
    v.start()
    v.deposit([(a,s,10000000) for a in range(1,41) for s in ('BTC','USD')])
    stop=False; out=[]; ids=itertools.count(1)
    def log(*a): out.append((round(time.time()-t0,2),)+a)
    def wsloop(acc,gw,sess):
        s=v.socket(f'stream?accounts={acc}'+(f'&session=s{acc}' if sess else ''),gw); s.call('sync')
        if sess: s.call('cancel_on_disconnect',account=acc,timeout_ms=1000)
        keep=next(ids); s.send(dict(op='new',account=acc,client_order_id=keep,pair='BTC-USD',side='buy',price='1',quantity='1'))
        last=None
        while not stop:
            i=next(ids); n=len(s.reports); t=time.time()
            s.send(dict(op='new',account=acc,client_order_id=i,pair='BTC-USD',side='buy',price='1',quantity='1',tif='ioc'))
            while not (r:=[r for r in s.reports[n:] if r['client_order_id']==i and r['event']!='accepted']):
                time.sleep(.003)
                if s.closed or time.time()-t>20: log('ws',acc,'DEAD',s.messages[-1]); return
            k=(r[0]['event'],r[0].get('reason'),r[0].get('error'))
            if k!=last or time.time()-t>.8: log('ws',acc,k,round(time.time()-t,2))
            last=k; time.sleep(.01)
        log('ws',acc,'kept',[r['event'] for r in s.reports if r['client_order_id']==keep])
    def fixloop(acc,gw,more):
        s=Fix(v,f'F{acc}',gateway=gw,more=more); last=None
        s.request('D',(11,'keep'),(1,acc),(55,'BTC-USD'),(54,1),(38,1),(40,2),(44,1))
        while not stop:
            i=f'o{next(ids)}'; n=len(s.messages); t=time.time()
            s.request('D',(11,i),(1,acc),(55,'BTC-USD'),(54,1),(38,1),(40,2),(44,1),(59,3))
            try: m=s.wait(lambda m:m.get(11)==i and m.get(150)!='0',n,20)
            except AssertionError as e: log('fix',acc,'DEAD',str(e)); return
            k=(m.get(150),m.get(58))
            if k!=last or time.time()-t>.8: log('fix',acc,k,round(time.time()-t,2))
            last=k; time.sleep(.01)
        log('fix',acc,'kept',[m[150] for m in s.reports() if m.get(11)=='keep'])
    def httploop(acc,gw):
        last=None
        while not stop:
            t=time.time(); r=v.api('orders',dict(account=acc,client_order_id=next(ids),pair='BTC-USD',side='buy',price='1',quantity='1',tif='ioc'),gateway=gw)
            k=(r.get('event'),r.get('error'))
            if k!=last or time.time()-t>.8: log('http',acc,k,round(time.time()-t,2))
            last=k; time.sleep(.02)
    t0=time.time()
    ts=[threading.Thread(target=wsloop,args=(a,a//2%2,a>4)) for a in range(1,9)]+[threading.Thread(target=fixloop,args=(a,a//2%2,[(9002,a),(9001,1000)] if a>12 else [])) for a in range(11,15)]+[threading.Thread(target=httploop,args=(a,0)) for a in (21,22)]
    md=v.socket('market?pairs=BTC-USD'); pt=v.socket('post-trade'); tk=v.socket('tickers/stream')
    [t.start() for t in ts]; time.sleep(3)
    try:
        log(v.k('partition','add','--base-port',6300)); time.sleep(7)
    finally:
        stop=True; [t.join() for t in ts]
    for o in out: print(*o)
    print(md.closed,pt.closed,tk.closed,md.messages[-1] if md.closed else '')
run(case)
