import kestrel.client.*;
import kestrel.platform.Address;
import kestrel.protocol.*;
import kestrel.protocol.client.*;
import kestrel.protocol.funds.*;
String[] A;
BlockingClient conn(){ return BlockingClient.connect(new ClientOptions(Stream.of(A[0].split(",")).map(Address::parse).toList(), A[2], A[3]).callTimeout(Duration.ofSeconds(3)), Duration.ofSeconds(20), r -> IO.println("     "+r.event+" "+r.reason+" "+r.outcome+" q="+r.quantity+" id="+r.clientOrderId)); }
void t(String name, java.util.function.Function<BlockingClient,Object> f){
  IO.println(name); var c=conn();
  var th=Thread.ofPlatform().daemon().start(()->{
  try { Object o=f.apply(c); if(o instanceof Request r){c.send(r,1); c.drain();} else IO.println("     -> "+o);} catch(Throwable e){IO.println("     threw "+e);} 
  try { c.balances(1);} catch(Throwable e){IO.println("     CLIENT DEAD "+e);} try{c.close();}catch(Throwable e){} });
  try{ if(!th.join(Duration.ofSeconds(8))) IO.println("     HANGS");}catch(Exception e){}
}
long id=100;
Request L(long a,int p,long px,long q){return new Request().limit(a,++id,p,Side.BUY,TimeInForce.GTC,px,q);}
void main(String[] args){A=args;
 t("neg acct",c->L(-1,0,10,1)); t("acct0",c->L(0,0,10,1)); t("max acct",c->L(Long.MAX_VALUE,0,10,1));
 t("neg pair",c->L(1,-1,10,1)); t("neg pair2",c->L(1,-77,10,1)); t("big pair",c->L(1,Integer.MAX_VALUE,10,1));t("min pair",c->L(1,Integer.MIN_VALUE,10,1));
 t("neg px",c->L(1,0,-10,1)); t("neg q",c->L(1,0,10,-1)); t("neg id",c->new Request().limit(1,-5,0,Side.BUY,TimeInForce.GTC,10,1));
 t("neg stop",c->L(1,0,10,1).withStop(-4)); t("neg disp",c->L(1,0,10,5).withDisplay(-4)); t("neg exp",c->L(1,0,10,5).withExpiry(-4)); t("neg valid",c->L(1,0,10,5).withValidUntil(-4));
 t("neg trail",c->new Request().market(1,++id,0,Side.SELL,1,0).withTrail(-3));
 t("neg spend",c->new Request().market(1,++id,0,Side.BUY,1,-3));
 t("neg target",c->new Request().cancel(1,++id,0,-3)); t("cancel all pairs",c->new Request().cancel(1,++id,-1,3));
 t("mass neg",c->new Request().massCancel(1,++id,-2)); t("mass big",c->new Request().massCancel(1,++id,99));
 t("quote neg",c->new Request().quote(1,++id,0,Ladder.builder().bid(-1,1).ask(5,-1).build()));
 t("quote huge",c->{var b=Ladder.builder(); for(int i=1;i<20000;i++) b.bid(i,1); return new Request().quote(1,++id,0,b.build());});
 t("quote allpairs",c->new Request().quote(1,++id,-1,Ladder.builder().bid(1,1).build()));
 t("protect neg",c->new Request().protect(1,++id,0,-1,-1));
 t("bal neg",c->c.balances(-1)); t("fate neg",c->c.fate(1,-1)); t("open neg",c->c.openOrders(1,-9)); t("open big",c->c.openOrders(1,99));
 t("fills0",c->c.fills(1,0)); t("fillsmax",c->c.fills(1,Integer.MAX_VALUE)); t("closed0",c->c.closedOrders(1,-1,0,FillsMark.NEWEST)); t("closed big",c->c.closedOrders(1,99,5,FillsMark.NEWEST));t("closed neg",c->c.closedOrders(1,-9,5,FillsMark.NEWEST));
 t("timer neg",c->c.cancelAfter(1,-1,Duration.ofSeconds(5))); t("timer negacct",c->c.cancelAfter(-1,1,Duration.ofSeconds(5))); t("timer short",c->c.cancelOnDisconnect(1,1,Duration.ofMillis(5)));
 t("timer noacct",c->c.cancelOnDisconnect(777,1,Duration.ofSeconds(5)));
 t("failed guard then order",c->{try{c.cancelOnDisconnect(1,1,Duration.ofDays(3));}catch(Exception e){IO.println("     "+e);} return L(1,0,10,1);});
 t("reuse",c->{var r=L(1,0,10,5).withDisplay(1).withLabel("x").withOnce(); r.resent=true; r.limit(1,++id,0,Side.BUY,TimeInForce.GTC,10,5); IO.println("     "+r+" "+r.resent); return r;});
 t("reuse2",c->{var r=new Request().market(1,++id,0,Side.BUY,1,5000); r.cancel(1,++id,0,55); return r;});
 t("xfer empty",c->c.transfer(new TransferBatch("e1",List.of()),_->{}));
 t("xfer neg",c->c.transfer(new TransferBatch("e2",List.of(new Call.Transfers.Row(-1,0,5),new Call.Transfers.Row(1,-1,5),new Call.Transfers.Row(1,99,5),new Call.Transfers.Row(1,0,0),new Call.Transfers.Row(1,0,Long.MIN_VALUE))),_->{}));
 t("xfer prog throws",c->c.transfer(new TransferBatch("e3",List.of(new Call.Transfers.Row(1,0,5))),_->{throw new IllegalStateException("x");}));
 t("report as request",c->{ var o=c.openOrders(1,-1); return o.rows().size();});
 IO.println("result");
}
