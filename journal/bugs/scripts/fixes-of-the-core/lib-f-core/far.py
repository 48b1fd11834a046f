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
for ms in (550, 700): hosts(ms); time.sleep(2); phase('right clocks, hosts %d ms each way' % ms, 9)
hosts(250); time.sleep(2); [clock(h, -.45) for h in H]; phase('hosts 250 ms away and 450 ms behind', 9)
hosts(0); [clock(h, 0) for h in H]; lead = c.leader(); x, y = [n for n in c.names if n != lead]; c.kill(y); net.set(lambda a, b: a[0] == 'n', delay=125); time.sleep(1)
for e in (.2, .38): clock(x, -e); phase('one node down, the other follower 125 ms away and %s s behind' % e)
