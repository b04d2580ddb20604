import kestrel.client.*;
import kestrel.platform.Address;
import kestrel.protocol.*;
import kestrel.protocol.client.*;
import kestrel.protocol.market.*;
import java.net.URI;
// plain orders with reused ids on accounts 7..10, restarted from checkpoints; and a MarketFeed with orders
volatile boolean stop;
void main(String[] A) throws Exception {
 var gw=Stream.of(A[0].split(",")).map(Address::parse).toList(); var R=new Random();
 java.util.function.Supplier<ClientOptions> O=()->{var l=new ArrayList<>(gw); Collections.shuffle(l); return new ClientOptions(l,A[2],A[3]).accounts(Accounts.range(7,10));};
 var told=new ArrayList<String>(); var pend=new ArrayList<String>(); var cp=new byte[1][]; var answers=new HashMap<Long,Integer>();
 ReportListener L=new ReportListener(){
  public void onReport(Report r){ pend.add(r.event+" "+r.account+" "+r.clientOrderId+" "+r.pair+" "+r.pairSeq+" "+r.tradeSeq+" "+r.quantity+" "+r.tag+" "+r.reason);}
  public void onCheckpoint(java.util.function.Supplier<Checkpoint> s){ if(cp[0]==null||R.nextInt(30)==0||stop){cp[0]=s.get().toBytes(); told.addAll(pend); pend.clear();}}
  public void onFailure(ClientException e){IO.println("BAD failure "+e);}
 };
 var c=BlockingClient.connect(O.get(),Duration.ofSeconds(30),L);
 var ft=Thread.ofPlatform().start(()->{ try(var f=MarketFeed.openWithOrders(O.get(),Stream.of(A[1].split(",")).map(URI::create).toList(),List.of("A-Q","B-Q"),Duration.ofSeconds(20))){
   var b=List.of(new LocalBook(0),new LocalBook(1)); var o=List.of(new LocalOrders(0),new LocalOrders(1)); long[] ts={0,0}; int n=0,dep=0,bad=0;
   while(!stop){ if(R.nextInt(3000)==0) Thread.sleep(R.nextInt(4000)); var it=f.poll(Duration.ofMillis(100)); if(it==null) continue; int p=it.pair(); b.get(p).apply(it); o.get(p).apply(it);
    if(it instanceof Depth) dep++;
    if(it instanceof Update u) for(var t:u.trades()){ if(t.tradeSeq()<=ts[p]) IO.println("BAD trade twice"); ts[p]=t.tradeSeq();}
    if(it instanceof OrderNews && o.get(p).isComplete()){ n++; for(var s:Side.values()){ var m=new LinkedHashMap<Long,Level>(); for(var x:o.get(p).orders(s)) m.merge(x.price(),new Level(x.price(),x.quantity(),1),(u,v)->new Level(u.price(),u.quantity()+v.quantity(),u.orders()+1));
      var lv=s==Side.BUY?b.get(p).bids():b.get(p).asks(); if(!lv.equals(List.copyOf(m.values()))&&bad++<3) IO.println("BAD books "+b.get(p).seq()+lv+m.values()); } } }
   IO.println("feed checks "+n+" depths "+dep);
  }catch(Exception e){IO.println("BAD feed "+e);} });
 IO.println("ready"); long tag=0; long next=System.nanoTime()+2_000_000_000L;
 while(System.in.available()==0){
  long a=7+R.nextInt(4), id=1+R.nextInt(12); int p=R.nextInt(2); Side s=R.nextBoolean()?Side.BUY:Side.SELL; long px=100+(s==Side.BUY?-2:2)+R.nextInt(9)-4, q=1+R.nextInt(9); var r=new Request(); int k=R.nextInt(100);
  if(k<35) r.limit(a,id,p,s,TimeInForce.GTC,px,q); else if(k<42) r.limit(a,id,p,s,TimeInForce.GTC,px,q+4).withDisplay(2);
  else if(k<47) r.limit(a,id,p,s,TimeInForce.GTC,px,q).withStop(100+(s==Side.BUY?2:-2));
  else if(k<52) r.limit(a,id,p,s,TimeInForce.GTC,px,q).orStopLimit(s==Side.BUY?px+3:px-3,s==Side.BUY?px+3:px-3);
  else if(k<54) r.buyFor(a,id,p,350); else if(k<56) r.market(a,id,p,Side.SELL,q,0).withTrail(2);
  else if(k<72) r.cancel(a,100+id,p,id); else if(k<99) r.replace(a,100+id,p,id,96+R.nextInt(9),q); else r.massCancel(a,200,R.nextInt(3)-1);
  if(R.nextInt(8)==0) r.withLabel("L"+tag);
  c.send(r,++tag); if(tag%4==0) Thread.sleep(10);
  if(System.nanoTime()>next){ c.close(); pend.clear(); Thread.sleep(R.nextInt(800)); c=BlockingClient.connect(O.get().resume(Checkpoint.fromBytes(cp[0])),Duration.ofSeconds(60),L); next=System.nanoTime()+R.nextLong(3_000_000_000L);}
 }
 c.drain(); stop=true; IO.println("drained"); System.in.read(); System.in.read(); c.sync(); c.close(); told.addAll(pend); ft.join();
 Files.write(Path.of(A[4]),told); IO.println("result "+tag);
}
