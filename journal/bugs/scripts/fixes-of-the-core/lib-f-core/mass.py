"""Masses of ends behind those of a revoked app, plain and with the only host an hour behind. Each live grant must get one revoke."""
from lib import *
import random, collections
c = Cluster(3, heap='900m'); clock = clocks(c, ['h1']); c.up(); c.agent('h1'); rnd = random.Random(5); bob = must(c, '/v1/grants', target('bob'))['ticket']
for k, doubt in enumerate((0, 1)):
    end = time.time() + 22; dead, live = 'dead%d' % k, 'live%d' % k; apps = [dead] * 12030 + [live] * 3 + [dead] * 66000 + [rnd.choice([dead, dead, live]) for _ in range(12000)] + [live] * 9000; tickets = {}
    for i in range(0, len(apps), 10000): must(c, '/v1/grants/batch?tickets=false', dict(grants=[dict(patient='p%d' % j, app=a, scope='s', ends=iso(end)) for j, a in enumerate(apps[i:i + 10000], i)]))
    lives = [j for j, a in enumerate(apps) if a == live]; tickets = {'p%d' % j: must(c, '/v1/lookups', dict(patient='p%d' % j, app=live, scope='s'))['ticket'] for j in lives[:4] + lives[101:103] + lives[-2:]}
    first = must(c, '/v1/revokes?wait=10s', dict(app=dead))['id']; f = [n for n in c.names if n != c.leader()][0]; c.kill(f); last = work(c, 'h1', bob=bob, **tickets); name = 'work-%d' % (len(c.all) - 1); clock('h1', -3600 * doubt); c.start(f); say('ready %.1f s ahead' % (end - time.time()))
    time.sleep(max(0, end + 7 - time.time())); s = must(c, '/v1/status'); say({k: v for k, v in s.items() if k not in ('nodes', 'hosts')}); clock('h1', 0)
    fx = [end] + [x for l in c.log(name).split('\n')[:-1] if l.startswith('EFFECT bob') and end < (x := int(l.split()[2]) / 1000)] + [time.time()]; say('longest stop %.1f' % max(y - x for x, y in zip(fx, fx[1:])))
    say('left', until(lambda: must(c, '/v1/revokes/preview', dict(targets=[dict(app=live)])), 20)); time.sleep(5); say('left', must(c, '/v1/revokes/preview', dict(targets=[dict(app=live)])), {k: v for k, v in must(c, '/v1/status').items() if k not in ('nodes', 'hosts')}, 'live', len(lives), 'first', first, 'next', must(c, '/v1/revokes?wait=10s', dict(patient='zz'))['id'])
    say('latest effects after the end', [round(last(p) - end, 1) for p in tickets]); time.sleep(1); say([c.alive(n) and str(c.http(n, '/v1/checkpoint')[1])[:150] for n in c.names]); c.kill(name)
