from venue import *
def scenario():
    start(); deposit((1,2,3,4))
    place(1,1,"sell",100,1); place(2,1,"buy",100,1)
    known=processes(); O=members(ORDER_LOG,known)
    kill(O); time.sleep(.5)
    for m in O: shutil.copytree(folder/"data"/m["name"], work/m["name"])
    kestrel("up")
    for n in range(2,30):
        place(1,n,"sell",100,1); place(2,n,"buy",100,1)
    say(status(2,29))
    O=members(ORDER_LOG); kill(O); time.sleep(.5)
    for m in O:
        shutil.rmtree(folder/"data"/m["name"]); shutil.copytree(work/m["name"], folder/"data"/m["name"])
    say(kestrel("up",must=False,limit=40).said)
    for n in range(3):
        say(api("orders",order(3,n+1,"sell",100,1)), api("orders",order(4,n+1,"buy",100,1)))
        say(api("withdrawals",dict(reference=f"w{n}",account=1,asset="Q",amount="5"),key="operator"))
        time.sleep(2)
    print(kestrel("status",must=False).stdout); print(*failures(),sep="\n")
    return 0,""
conclude(scenario)
