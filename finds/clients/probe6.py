from shop import *
import collections
def case(v):
    v.start()
    v.deposit([(a,s,100000000) for a in range(1,9) for s in ('BTC','USD')])
    s=v.socket('stream?accounts=none'); N=6000
    def place(a):
        for i in range(0,N,200): s.send([v.request(a,op='new',side='buy',price='100',quantity='0.001') for _ in range(200)])
        while len(v.api(f'orders?account={a}')['orders'])<N: time.sleep(.2)
    def pages(path,name,key):
        rows=[];page='';n=0
        while n<60:
            r=v.api(path+page); n+=1
            if name not in r: print(r); break
            rows+=r[name]
            if not r.get('next_page'): break
            page='&page='+r['next_page']
        print(path,len(rows),len({x[key] for x in rows}),'pages',n,page,r.get('missing_before_us'),'most in a stamp',collections.Counter(x['time_us'] for x in rows).most_common(1), 'no terms',sum('price' not in x for x in rows))
    def look(a):
        time.sleep(1)
        for l in (1000,333): pages(f'orders/closed?account={a}&limit={l}','orders','client_order_id')
    place(1); v.post('mass-cancels',1); look(1)
    place(2); v.order(3,'sell',price='100',quantity='6'); look(2)
    for a in 2,3:
        pages(f'fills?account={a}&limit=1000','fills','trade_seq'); pages(f'history?account={a}','fills','trade_seq')
    place(4); v.k('pair','relist','BTC-USD','--tick-size','0.1'); look(4)
    v.k('pair','state','BTC-USD','auction'); place(5); v.order(3,'sell',price='100',quantity='6'); v.k('pair','state','BTC-USD','open'); look(5); pages('fills?account=5&limit=1000','fills','trade_seq')
run(case)
