package kestrel.client;
import java.util.*;
public final class Trace {
  public static volatile long kill;
  static final Map<String,List<Long>> T=new LinkedHashMap<>();
  static final Map<String,Integer> W=new TreeMap<>();
  public static void at(String k){ long d=System.nanoTime()-kill; if(kill!=0&&d<3e9) synchronized(T){T.computeIfAbsent(k,_->new ArrayList<>()).add(d/1000000);} }
  static { if (System.getenv("L3WHY")!=null) Thread.ofPlatform().daemon().start(()->{ while(true){ try{Thread.sleep(4000);}catch(Exception e){} synchronized(T){ if(!W.isEmpty()) System.err.println("why "+java.time.LocalTime.now().withNano(0)+" "+W); W.clear(); } } }); }
  public static void why(String k){ synchronized(T){W.merge(k,1,Integer::sum);} }
  public static void dump(){ synchronized(T){ StringBuilder s=new StringBuilder("trace "+W+" ");
    T.forEach((k,l)->{Collections.sort(l);s.append(k+" "+l.size()+":"+l.get(0)+"/"+l.get(l.size()/2)+"/"+l.get(l.size()*9/10)+"/"+l.getLast()+" ");}); System.err.println(s);} }
}