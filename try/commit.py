#!/usr/bin/env python3
"""commit.py REV: prints a loose commit of REV with the traces and this rig in it."""
import sys,os,subprocess,tempfile,glob
here=os.path.dirname(os.path.abspath(__file__)); rev=sys.argv[1]; os.environ['GIT_INDEX_FILE']=tempfile.mktemp()
g=lambda *a,i=None:subprocess.check_output(('git',)+a,input=i,text=True)
g('read-tree',rev); files=g('ls-files').split('\n'); new={}
def p(f,a,b):
    f=[x for x in files if x.endswith(f'src/main/java/kestrel/{f}.java')][0]; t=new.get(f) or g('show',f'{rev}:{f}')
    if a not in t: print('MISSED',f[-30:],a[:50],file=sys.stderr)
    new[f]=t.replace(a,b.replace('T.','kestrel.platform.T.').replace('@',a))
exec(open(here+'/points.py').read())
new['base/platform/src/main/java/kestrel/platform/T.java']=open(here+'/T.java').read()
for f in glob.glob(here+'/*.*'): new['try/'+os.path.basename(f)]=open(f).read()
for f,t in new.items(): g('update-index','--add','--cacheinfo','100644,%s,%s'%(g('hash-object','-w','--stdin',i=t).strip(),f))
print(g('commit-tree','-p',rev,'-m','Throwaway traces of failures and returns',g('write-tree').strip())[:8])
