import kestrel.client.*;
import kestrel.platform.Address;
import kestrel.protocol.*;
import kestrel.protocol.client.*;
import kestrel.protocol.funds.*;
void main(String[] A) throws Exception {
 var o=new ClientOptions(Stream.of(A[0].split(",")).map(Address::parse).toList(), A[2], A[3]);
 var c=BlockingClient.connect(o, Duration.ofSeconds(20), r -> IO.println("     "+r+" rem="+r.removal));
 int n=c.markets().pair("BTC-USD").id(); long id=5000;
 for (String what: List.of("cancel","mass","pull","protect","replace","quote","oncecancel")) {
  IO.println(what);
  long oid=++id; c.send(new Request().limit(3,oid,n,Side.BUY,TimeInForce.GTC,10,1),0); c.send(new Request().quote(3,++id,n,Ladder.builder().bid(5,1).build()),0); c.drain(); IO.println("   -->");
  var r=new Request();
  switch(what){ case "cancel"->r.cancel(3,++id,0,oid); case "oncecancel"->r.cancel(3,++id,0,oid).withOnce(); case "mass"->r.massCancel(3,++id,0); case "pull"->r.quote(3,++id,0,Ladder.builder().build()); case "protect"->r.protect(3,++id,0,5,100); case "replace"->r.replace(3,++id,0,oid,11,1); default->r.quote(3,++id,0,Ladder.builder().bid(6,1).build()); }
  c.send(r,1); c.drain(); IO.println("   open old="+c.openOrders(3,0).rows().size()+" new="+c.openOrders(3,n).rows().size()+" closed old="+c.closedOrders(3,0,100,FillsMark.NEWEST).rows().size());
 }
 c.close(); IO.println("result");
}
