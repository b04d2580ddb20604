export V=$1 XL=$(mktemp); shift; echo V=$V $1 $2
timeout 140 ./kestrel bench --check-later --stages "$@" 2>&1 | grep -iE '^(refused|violations|longest|generator stall|stages p99|result|cancel result|send lag|kestrel:)|shard|stolen|tenant' | tr -s ' ' | cut -c1-150
python3 - <<'P'
import os
L=[l.split() for l in open(os.environ['XL'])]
e=max(int(l[0]) for l in L if l[1]=='S' and int(l[2])>60); L=[(int(l[0])-e+12000,l[1],*map(int,l[2:])) for l in L if e-12000<int(l[0])<=e]
for k in 'SW': print(k,*['%d/%d'%l[2:4] for l in L if l[1]==k])
for k in 'RG':
 r=[l for l in L if l[1]==k]; print(k,len(r),*['%d:%d/%d/%d'%(l[0],l[2]//1000,l[3]//1000,l[4]//1000) for l in sorted(sorted(r,key=lambda l:-l[2])[:14])])
P
rm $XL
