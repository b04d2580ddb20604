from site_rig import *
with scratch() as top:
    v = Site(top / "old", launcher=EARLIER).create("--witness", top / "witness", "--partitions", 2).fund(8)
    key = v.issue("custody", "transfer")
    v.run("backup", "--to", top / "backup")
    v.transfer("withdraw","drain",[(n,"ETH",10**6) for n in range(1,9)])
    F0=[(1,"USD",1)]+[(n,"ETH",5) for n in range(1,9)]
    v.transfer("withdraw","pre",F0,check=False)
    v.run("down"); v.launcher=None; v.run("up")
    v.run("upgrade finalize")
    F1=[(n,"ETH",7) for n in range(1,9)]
    F2=[(2,"USD",1)]+F1
    v.transfer("withdraw","allfail",F1,check=False)
    v.transfer("withdraw","somefail",F2,check=False)
    say(v.withdraw("h1",3,9,"ETH"))
    v.transfer("deposit","more",[(n,"ETH",1000) for n in range(1,9)])
    say(v.custody(key).paid)
    v.kill()
    v = Site(top/"new"); v.restore(top/"backup","--no-archive","--keep-keys","custody"); v.run("up")
    v.run("venue rebook")
    v.transfer("deposit","more",[(n,"ETH",1000) for n in range(1,9)])
    v.run("venue open")
    for b,f in (("pre",F0),("allfail",F1),("somefail",F2)): v.transfer("withdraw",b,f,check=False)
    say(v.withdraw("h1",3,9,"ETH"))
    say(v.custody(key).paid)
