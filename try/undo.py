import tempfile,sys,subprocess,shutil,os,glob
from ed import *
J=subprocess.getoutput('./kestrel jdk').split()[-1]+'/bin/'; ROOT=os.getcwd()
jars=':'.join(sorted(glob.glob(subprocess.getoutput('./kestrel lib').split()[-1]+'/*.jar')))
def build(name,edit):
    d=tempfile.mkdtemp(); shutil.copytree(ROOT+'/base/state/src/main/java/kestrel/state',d+'/s/state'); [shutil.copy(ROOT+x,d+'/s') for x in ('/cli/src/main/java/kestrel/cli/machines/Leader.java','/services/funds/src/main/java/kestrel/funds/balances/Balances.java')]; os.chdir(d+'/s'); edit()
    subprocess.check_call([J+'javac','-nowarn','-cp',jars,'-d',d+'/c']+[f for f in glob.glob('**/*.java',recursive=True) if 'package-info' not in f]); return d+'/c:'+jars
def run(vs,acc='1000000',batch='150',turns=100,opts=[]):
    ps=[build(*v) for v in vs]
    o=subprocess.run([J+'java']+'-XX:+UseSerialGC -Xmx30g -Xms8g -Xmn1g -XX:PretenureSizeThreshold=64k -XX:+UseTransparentHugePages -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 --enable-native-access=ALL-UNNAMED --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED'.split()+opts+['-Dturns=%d'%turns,'-cp',ps[-1],'kestrel.cli.machines.MachineTimes','default',batch,acc,'1']+ps,capture_output=True,text=True)
    print([v[0] for v in vs]); print('\n'.join(l.split(': ')[-1][:70] for l in (o.stdout+o.stderr).splitlines() if 'digest' not in l and 'ns a req' not in l)[:5000])
def off(): f=F('Leader.java'); f.t=re.sub(r'memory.undoLog\(\).*;',';',f.t); f.w()
def same(): pass
U=lambda:F('state/UndoLog.java')

def nowords(): U().r("void saveWord(long address) {","void saveWord(long address) {if(true)return;").w()
def norows(): U().r("if (address == lastRow)","if (true)").r("long address, long bytes) {","long address, long bytes) {if(true)return;").w()
def four():
    U().r("        lastRow = address;\n","lastRow = address; if (count != 4) { saveAny(address, count); return; } long at = take(40); copyFour(address, at); putLong(at + 32, 4L << 48 | address); } private void saveAny(long address, int count) {").w()
def words():
    F('state/RecordTable.java').end("""public long open(int slot) { return openRow(addressToEdit(slot)); }
    public void put(long handle, int field, long value) { setWord((handle & ((1L << 48) - 1)) + offset(field), value); }""").w()
    F('state/Rows.java').end("final long openRow(long row) { return row + editRights; }").w()
    f=F('Balances.java'); f.t=f.t.replace('balances.edit(','balances.open(').replace(' setField(row',' balances.put(row'); f.w()
vs=[('off',off),('on',same),('four',four),('words',words),('nowords',nowords),('norows',norows)]
if len(sys.argv)>1: [build(*v) for v in vs]
else: run(vs,turns=70,opts=['-Dwarming=80'])
