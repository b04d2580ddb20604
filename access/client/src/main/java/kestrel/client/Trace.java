package kestrel.client;
import java.util.*;
public final class Trace {
  public static volatile long kill;
  static final Map<String,List<Long>> T=new LinkedHashMap<>();
  static final Map<String,Integer> W=new TreeMap<>();
  public static void at(String k){ log(k); long d=System.nanoTime()-kill; if(kill!=0&&d<3e9) synchronized(T){T.computeIfAbsent(k,_->new ArrayList<>()).add(d/1000000);} }
  static { if (System.getenv("L3WHY")!=null) Thread.ofPlatform().daemon().start(()->{ while(true){ try{Thread.sleep(4000);}catch(Exception e){} synchronized(T){ if(!W.isEmpty()) System.err.println("why "+java.time.LocalTime.now().withNano(0)+" "+W); W.clear(); } } }); }
  static final long[] L=new long[4096]; static final String[] N=new String[4096]; static int n;
  public static synchronized void log(String k){ if(n<4096){L[n]=System.nanoTime();N[n++]=k;} }
  static { if (System.getenv("L3LOG")!=null) Runtime.getRuntime().addShutdownHook(new Thread(()->{ long t0=0; StringBuilder b=new StringBuilder(); for(int i=0;i<n;i++){ if(L[i]-t0>3e8){t0=L[i];b.append("\nLOG ");} b.append(N[i]+"="+(L[i]-t0)/1000+" ");} System.err.println(b);})); }
  static final Map<String,Integer> S=new HashMap<>(); static final Set<Integer> SH=new HashSet<>();
  public static synchronized void slow(String k,long account,int shard){ S.merge(k+account/20,1,Integer::sum); SH.add(shard); }
  public static void why(String k){ synchronized(T){W.merge(k,1,Integer::sum);} }
  public static void dump(){ synchronized(T){ StringBuilder s=new StringBuilder("trace "+W+" ");
    T.forEach((k,l)->{Collections.sort(l);s.append(k+" "+l.size()+":"+l.get(0)+"/"+l.get(l.size()/2)+"/"+l.get(l.size()*9/10)+"/"+l.getLast()+" ");}); synchronized(Trace.class){s.append("slow "+S.size()+" shards "+SH.size()+" "+S.entrySet().stream().sorted((a,b)->b.getValue()-a.getValue()).limit(5).toList());} System.err.println(s);} }
}