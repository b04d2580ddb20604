package kestrel.platform;
import java.util.concurrent.atomic.*;
public final class Tr {
 public static volatile int v; public static volatile boolean off;
 static final String DIR=System.getenv("TRD"); static final int MASK=Integer.parseInt(System.getenv().getOrDefault("TRM","0")), ON=Integer.parseInt(System.getenv().getOrDefault("TRON","0"));
 static final int N=1<<19; static final long[] t=new long[N], d=new long[N]; static final String[] k=new String[N]; static final AtomicInteger n=new AtomicInteger();
 static final AtomicLongArray h=new AtomicLongArray(64*1024);
 public static boolean on(int b){return (v>>b&1)!=0;}
 public static void at(String s){at(s,0);}
 public static void at(String s,long x){ if(DIR!=null){int i=n.getAndIncrement()&N-1; t[i]=System.nanoTime(); d[i]=x; k[i]=s;} }
 static int of(long nanos){ return (int)(new java.util.SplittableRandom(nanos/200_000_000).nextLong()&MASK)|ON; }
 static final ThreadLocal<int[]> H=ThreadLocal.withInitial(()->{int[] a=new int[64*1024]; synchronized(Tr.class){Tr.all.add(a);} return a;}); static final java.util.List<int[]> all=new java.util.ArrayList<>();
 public static void result(long nanos){ if(!off) H.get()[v*1024+(int)Math.min(1023,nanos/20000)]++; }
 static { if(DIR!=null){ Thread x=new Thread(()->{ try{ boolean done=false; while(true){ long now=System.nanoTime(); v=of(now); Thread.sleep(java.time.Duration.ofNanos(200_000_000-now%200_000_000));
   if(!done&&new java.io.File(DIR,"dump").exists()){ done=true; StringBuilder b=new StringBuilder(); for(int i=0;i<N;i++) if(k[i]!=null) b.append(k[i]+" "+t[i]+" "+d[i]+"\n");
    synchronized(Tr.class){for(int[] a:all) for(int i=0;i<a.length;i++) if(a[i]>0) b.append("H "+i+" "+a[i]+"\n");}
    java.nio.file.Files.writeString(java.nio.file.Path.of(DIR,"tr-"+ProcessHandle.current().pid()),b); } } }catch(Exception e){} }); x.setDaemon(true); x.start(); } }
}
