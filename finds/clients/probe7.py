from shop import *
from firm import *
def case(v):
    v.start(); v.deposit([(1,'USD',10)])
    g=[p for p in processes(v) if p['role']=='gateway']
    p=start_java(v,'Steady.java'); expect(p,'ready')
    os.kill(g[1]['pid'],signal.SIGSTOP)
    try:
        r=v.run('partition','add','--base-port',6200,'--timeout',25); print(r.stdout,r.stderr); time.sleep(1)
        os.kill(g[0]['pid'],signal.SIGKILL); time.sleep(.5)
    finally: os.kill(g[1]['pid'],signal.SIGCONT)
    time.sleep(4)
    try: go_on(p)
    except OSError: pass
    expect(p,'result'); p.kill()
run(case)
