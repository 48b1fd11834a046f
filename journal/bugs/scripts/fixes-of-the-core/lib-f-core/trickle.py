"""A trickle of ends, ten a second, through phases of clock errors and slow links. Prints a bystander's longest stop in each."""
from lib import *
H = ['h1', 'h2']; c = Cluster(3, heap='500m'); net = Net(c); clock = clocks(c, H); c.up()
for h in H: c.host(h, logs=net.logs(h)); c.agent(h)
t = must(c, '/v1/grants', target('bob'))['ticket']; work(c, 'h1', bob=t); name = 'work-%d' % (len(c.all) - 1); serial = 0
def phase(label, secs=7):
    global serial; serial += 1; time.sleep(1); a = time.time() + 1
    must(c, '/v1/grants/batch', dict(grants=[dict(target('p%d-%d' % (serial, i)), ends=iso(a + i / 10)) for i in range(secs * 10)])); time.sleep(a + secs - time.time()); b = time.time(); s = must(c, '/v1/status')
    fx = [a] + [x for l in c.log(name).split('\n')[:-1] if l.startswith('EFFECT') and a < (x := int(l.split()[2]) / 1000) < b] + [b]
    say(label, ': longest stop %.1f s' % max(y - x for x, y in zip(fx, fx[1:])), 'doubt' * ('time_in_doubt' in s), 'holds', s.get('open_holds'), s.get('holds'))
hosts = lambda ms: net.set(lambda a, b: a in H, delay=ms)
for n, e in zip(c.names + H, (.04, -.04, 0, -.06, .05)): clock(n, e)
phase('tens of ms')
for n in c.names + H: clock(n, 0)
for ms in (300, 450): hosts(ms); phase('right clocks, hosts %d ms each way' % ms)
hosts(100); [clock(h, -.38) for h in H]; phase('hosts 100 ms away and 380 ms behind')
hosts(200); [clock(h, -.38) for h in H]; phase('hosts 200 ms away and 380 ms behind')
hosts(0); [clock(h, -.31) for h in H]; phase('hosts 310 ms behind'); [clock(h, 0) for h in H]
lead = c.leader(); x, y = [n for n in c.names if n != lead]; clock(x, -3600); net.set(lambda a, b: y in (a, b) and a[0] == 'n', delay=450); phase('one node an hour behind, the other follower 450 ms away', 9)
clock(x, 0); phase('only the far follower'); say(lead, c.leader())
