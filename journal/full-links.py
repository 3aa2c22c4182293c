#!/usr/bin/env python3
"""ip netns exec NEW journal/full-links.py PROGRAM PACKETS QUEUE_MS [bench's arguments]

Run it only in a network namespace of its own, since it shapes the loopback device.
In the environment, R is the taps a second, LOSS the share that is lost, and V=1 prints a timeline.
"""
import sys,os,subprocess as sp,json,csv,shutil,time,re
b,pps,qms,*a=sys.argv[1:]; pps=int(pps); out=os.environ.get('OUT','full-links-out'); shutil.rmtree(out,ignore_errors=True)
sh=lambda c: sp.run(c,shell=True,check=True,capture_output=True,text=True).stdout
sh('ip link set lo up'); O=100000
sh(f'tc qdisc add dev lo root handle 1: stab overhead {O} htb')
R=int(os.environ.get('R',500))
base=['--gateways','2','--set','wallets=100000','--set',f'rate=[[0,{R}],[24,{R}]]','--set','payer_skew=[]','--set','payee_skew=[[0,1,0.05],[1,20,0.15],[21,900,0.2]]','--set','claim=[[0.8,0,3]]','--set','provers=[120,120,120]','--set','replicas=3','--set','listening=0','--set','give_up_s=10','--set','fault=[{at_s=8,role="zone",action="pause",for_s=15}]']
p=sp.Popen([b,'bench','workloads/small-country.toml','--out',out,*base,*a],stdout=sp.DEVNULL,stderr=open(out+'.err','w'))
ports=set()
while len(ports)<6 and p.poll() is None:
    time.sleep(.3); ports=set(re.findall(r'(?:127\.0\.0\.1|0\.0\.0\.0|\*):(\d+)',sh('ss -Huln')))
import random
lost=random.Random(1).sample(range(1,256),round(256*float(os.environ.get('LOSS',0))))
sh('tc class add dev lo parent 1: classid 1:9 htb rate 1gbit; tc qdisc add dev lo parent 1:9 bfifo limit 1')
sp.run(['tc','-b','-'],text=True,check=True,input=''.join(f'filter add dev lo parent 1: prio 1 protocol ip u32 match ip {e} {port} 0xffff match u8 {n} 0xff at 5 flowid 1:9\n' for port in ports for e in('sport','dport') for n in lost))
for i,port in enumerate(ports,1):
    sh(f'tc class add dev lo parent 1: classid 1:{i} htb rate {pps*(O+500)*8} burst {10*O} cburst {10*O} quantum {O}; tc qdisc add dev lo parent 1:{i} pfifo limit {pps*int(qms)//1000}')
    for e in('sport','dport'): sh(f'tc filter add dev lo parent 1: prio 2 protocol ip u32 match ip {e} {port} 0xffff flowid 1:{i}')
S=[];t=time.time()
while p.poll() is None:
    q=[x for x in json.loads(sh('tc -s -j qdisc show dev lo')) if x['kind']=='pfifo']
    L=[l.split() for l in open('/proc/net/snmp')]; n={k[0]+x:int(y) for k,v in zip(L[::2],L[1::2]) for x,y in zip(k[1:],v[1:])}
    S.append((sum(x['packets']+x['drops'] for x in q),sum(x['drops'] for x in q),n['Udp:OutDatagrams'],n['Tcp:ActiveOpens']))
    t+=1; time.sleep(max(0,t-time.time()))
try: s=json.load(open(out+'/summary.json'))
except Exception: print(open(out+'.err').read()[-600:]); sys.exit()
D=[[y-x for x,y in zip(u,v)] for u,v in zip(S,S[1:])]; z=next((i for i,d in enumerate(D) if d[0]>R*3),0); D=D[z:]
P=list(csv.DictReader(open(out+'/payments.csv')))
print('==',os.path.basename(b),*(k+'='+os.environ[k] for k in('LOSS','R') if k in os.environ),pps,qms,*a,'late',s['late_seconds'],'unpaid',round(s['unpaid_share'],4),{k:v for k,v in s['violations'].items() if v},'packets/tap %.1f'%(sum(d[0] for d in D)/len(P)),'dials',sum(d[3] for d in D),end=' ')
C=list(csv.DictReader(open(out+'/calls.csv'))); print('handshakes',sum(int(x['handshakes']) for x in C))
row=lambda n,v: os.environ.get('V') and print(n[:9].ljust(9),*(f'{sum(v[i:i+2])/2:6.0f}' for i in range(0,min(len(v),30),2)))
for i,n in enumerate(['packets','drops','udp','dials']): row(n,[d[i] for d in D])
for c in('handshakes','calls_sent'): row(c,[int(x[c]) for x in C])
for c in('committed','generator_late_ms'): row(c,[float(x[c] or 0) for x in csv.DictReader(open(out+'/seconds.csv'))])
for n,f,l in(('calm',3,7),('goes',8,14),('gone',14,22)):
    v=sorted(float(x['receipt_ms'] or 1e9)-int(x['tap_ms']) for x in P if 'cold' in x['flags'] and f*1000<=int(x['tap_ms'])<l*1000)
    print(n,[min(int(v[int(len(v)*q)]),99999) for q in(.5,.9,.99)],end=' ')
print()
