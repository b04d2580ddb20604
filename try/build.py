#!/usr/bin/env python3
"""build.py CHECKOUT OUT: a traced build, launched by OUT/kestrel."""
import sys,os,subprocess,glob,shutil,re
root,out=sys.argv[1:3]; here=os.path.dirname(os.path.abspath(__file__))
shutil.rmtree(out,ignore_errors=True); os.makedirs(out+'/lib'); os.makedirs(out+'/c'); S=out+'/s'
for d in glob.glob(root+'/*/*/src/main')+[root+'/cli/src/main']:
    shutil.copytree(d+'/java',S,dirs_exist_ok=True) if os.path.isdir(d+'/java') else 0
    if os.path.isdir(d+'/resources'): shutil.copytree(d+'/resources',out+'/c',dirs_exist_ok=True)
shutil.copy(here+'/T.java',S+'/kestrel/platform')
def p(f,a,b):
    f=f'{S}/kestrel/{f}.java'; t=open(f).read()
    if a not in t: print('MISSED',f[-30:],a[:50]); return
    open(f,'w').write(t.replace(a,b.replace('@',a).replace('T.','kestrel.platform.T.') if 'T.' not in a else 1/0))
exec(open(here+'/points.py').read())
old=sorted(glob.glob(root+'/.kestrel/[0-9]*/lib'),key=os.path.getmtime)[-1]
for j in glob.glob(old+'/*.jar'):
    if not os.path.basename(j).startswith('kestrel-'): shutil.copy(j,out+'/lib')
    else: subprocess.call(['unzip','-qn',j,'-x','*.class','-d',out+'/c'],stderr=subprocess.DEVNULL)
J=subprocess.check_output([root+'/kestrel','jdk'],text=True).strip()+'/bin/'
open(out+'/files','w').write('\n'.join(f for f in glob.glob(S+'/**/*.java',recursive=True) if not f.endswith('-info.java')))
subprocess.check_call([J+'javac','-J-XX:+UseParallelGC','-J-XX:ParallelGCThreads=4','-J-XX:TieredStopAtLevel=1','-proc:none','-nowarn','-parameters','-XDstringConcat='+os.environ.get('CONCAT','inline' if 'stringConcat' in open(root+'/pom.xml').read() else 'indyWithConstants'),'-cp',out+'/lib/*','-d',out+'/c','@'+out+'/files'])
subprocess.check_call([J+'jar','-c0f',out+'/lib/kestrel-cli-0.7.0-SNAPSHOT.jar','-C',out+'/c','.'] if 0 else [J+'jar','--create','--no-compress','--file',out+'/lib/kestrel-cli-0.7.0-SNAPSHOT.jar','--manifest',out+'/c/META-INF/MANIFEST.MF','-C',out+'/c','.'],stderr=subprocess.DEVNULL)
open(out+'/kestrel','w').write(f'#!/bin/bash\nsource {root}/install/launch.sh; find_jdk\n[ "$1" = cache ] && {{ record_cache {out}/lib {out}/cache; exit; }}\n[ "$1" = lib ] && {{ echo {out}/lib; exit; }}\nlaunch {out}/lib {out}/cache "$@"\n'); os.chmod(out+'/kestrel',0o755)
