import re
class F:
    def __init__(s,p): s.p=p; s.t=open(p).read()
    def r(s,a,b,n=1):
        assert a in s.t,(s.p,a)
        assert n==0 or s.t.count(a)==n,(s.p,a,s.t.count(a))
        s.t=s.t.replace(a,b); return s
    def span(s,a,z,b):
        "replace from a up to (not including) z"
        i=s.t.index(a); j=s.t.index(z,i); s.t=s.t[:i]+b+s.t[j:]; return s
    def m(s,sig,b=''):
        "replace a whole method, with its javadoc and annotations"
        assert s.t.count(sig)==1,(s.p,sig,s.t.count(sig))
        i=s.t.index(sig); a=s.t.rindex('\n\n',0,i)+2
        eol=s.t.index('\n',i)
        j=eol+1 if s.t[eol-1]==';' or s.t[eol-2:eol]=='{}' else s.t.index('\n    }\n',i)+7
        s.t=s.t[:a]+(b.strip('\n')+'\n' if b else '')+s.t[j:] if b else s.t[:a-1]+s.t[j:]; return s
    def imp(s,*cs):
        for c in cs:
            if f'import {c};' not in s.t:
                i=s.t.index(';\n')+2; s.t=s.t[:i]+f'\nimport {c};'+s.t[i:]
        return s
    def end(s,b):
        i=s.t.rindex('}'); s.t=s.t[:i]+'\n'+b.strip('\n')+'\n}\n'; return s
    def w(s): open(s.p,'w').write(s.t)
