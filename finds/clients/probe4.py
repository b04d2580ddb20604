from shop import *
from firm import *
import ssl, signal, traceback
def case(v):
    v.k('init','--test','--tls','--assets',v.file('a.csv',ASSETS),'--pairs',v.file('p.csv',PAIRS),'--shards',2,'--base-port',6000,'--set','own_cores=0','--set','failure_timeout_ms=1000')
    v.k('up'); v.attach(); print(v.urls,v.fix)
    v.deposit([(a,s,100000000) for a in range(1,9) for s in ('BTC','USD')])
    def tls(url,ver=None,rcv=None):
        c=ssl.create_default_context(cafile=v.dir+'/credentials/authority.pem')
        if ver: c.maximum_version=ver
        h,p=url.split('//')[-1].split(':'); s=socket.socket()
        if rcv: s.setsockopt(socket.SOL_SOCKET,socket.SO_RCVBUF,rcv)
        s.connect((h,int(p))); s.settimeout(15); return c.wrap_socket(s,server_hostname=h,suppress_ragged_eofs=False)
    A='Authorization: Bearer %s:%s\r\nHost: x\r\n'%v.key()
    def get(p,more=''): return f'GET /v1/{p} HTTP/1.1\r\n{A}{more}\r\n'.encode()
    def post(p,b): b=json.dumps(b); return f'POST /v1/{p} HTTP/1.1\r\n{A}Content-Length: {len(b)}\r\n\r\n{b}'.encode()
    def rall(s,slow=0,until=None):
        d=b''
        try:
            while c:=s.recv(65536):
                d+=c; time.sleep(slow)
                if until and until in d[-70000:]: return d,'found'
            return d,'clean'
        except Exception as e: return d,repr(e)[:60]
    def n(a):
        s=tls(v.urls[1]); s.sendall(get(f'orders?account={a}','Connection: close\r\n')); return rall(s)[0].count(b'client_order_id')
    UP='Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n'
    def fr(k,d): return bytes([0x80|k])+(bytes([0x80|len(d)]) if len(d)<126 else b'\xfe'+len(d).to_bytes(2,'big'))+bytes(4)+d
    def ws(p,ver=None,rcv=None):
        s=tls(v.urls[0],ver,rcv); s.sendall(get(p,UP)); rall(s,until=b'"ready"'); return s
    def new(a,i): return dict(account=a,client_order_id=i,pair='BTC-USD',side='buy',price=str(1+i%5000),quantity='0.001')
    def fx(nm,k,seq,*f):
        b=''.join(f'{t}={x}\x01' for t,x in [(35,k),(49,nm),(56,'KESTREL'),(34,seq),(52,Fix.time()),*f]); w=f'8=FIX.4.4\x019={len(b)}\x01{b}'.encode(); return w+b'10=%03d\x01'%(sum(w)%256)
    s=ws('stream?accounts=none'); s.sendall(b''.join(fr(1,json.dumps(dict(op='new',**new(1,i))).encode()) for i in range(1,30001))+fr(8,b'\x03\xe8')); d,e=rall(s); print('ws flood',d.count(b'accepted'),d[-4:],e,n(1))
    acc=1
    for ver in (ssl.TLSVersion.TLSv1_2,ssl.TLSVersion.TLSv1_3):
        s=tls(v.urls[0],ver,8192); s.sendall(get('orders?account=1','Connection: close\r\n')); d,e=rall(s,.02); print(ver.name,'big slow',len(d),re.search(rb'(?i)content-length: (\d+)',d)[1],e)
        acc+=1; s=tls(v.urls[0],ver); s.sendall(b''.join(post('orders',new(acc,i)) for i in range(1,21))); socket.socket.shutdown(s,socket.SHUT_WR); d,e=rall(s); print('half close',d.count(b' 200 '),e,n(acc))
        acc+=1; s=ws('stream?accounts=none',ver); s.sendall(b''.join(fr(1,json.dumps(dict(op='new',**new(acc,i))).encode()) for i in range(1,301))+fr(8,b'\x03\xe8')); s.setblocking(False)
        try: s.unwrap()
        except Exception as e: pass
        s.close(); time.sleep(1); print('ws close+notify',n(acc))
        acc+=1; s=tls(v.fix[0],ver); s.sendall(fx(ver.name,'A',1,(98,0),(108,30),(553,'trader'),(554,v.key()[1]))); rall(s,until=b'35=A')
        s.sendall(b''.join(fx(ver.name,'D',i,(11,i),(1,acc),(55,'BTC-USD'),(54,1),(38,'0.001'),(40,2),(44,1),(60,Fix.time())) for i in range(2,5002))+fx(ver.name,'5',5002)); d,e=rall(s,.01); print('fix',d.count(b'150=0'),b'35=5' in d,e,n(acc))
    ps=processes(v); funds=[p for p in ps if p['role']=='funds']
    for p in funds: os.kill(p['pid'],signal.SIGSTOP)
    try:
        s=tls(v.urls[0]); t=time.time(); s.sendall(get('stream?session=x',UP)); d=s.recv(1000); print('withheld',round(time.time()-t,2),d[:30])
    finally:
        for p in funds: os.kill(p['pid'],signal.SIGCONT)
    time.sleep(2)
    g=next(p for p in ps if p['endpoints'].get('http')==v.urls[0])
    # rolling stop under a slow TLS reader
    s=tls(v.urls[0],None,8192); s.sendall(get('orders?account=1')); s.recv(10); os.kill(g['pid'],signal.SIGTERM); d,e=rall(s,.002); print('drain',len(d),e)
run(case)
