"""Positions that name thousands of apps, read by many readers at once, before and after a restart."""
from lib import *
from concurrent.futures import ThreadPoolExecutor
import random
c = Cluster(3, heap='500m'); c.up(); rnd = random.Random(1); A = ['app-%04d-' % i + 'x' * 60 for i in range(900)]; want = {a: [] for a in A[:4]}; every = []; mine = {}
for p in range(60): mine[p] = [a for a in A if rnd.random() < .7]
gs = [dict(patient='p%d' % p, app=a, scope='s') for p in mine for a in mine[p]]
for i in range(0, len(gs), 5000): must(c, '/v1/grants/batch?tickets=false', dict(grants=gs[i:i + 5000]))
for lo, hi in [(0, 1), (1, 25), (25, 26), (26, 60)]:
    r = must(c, '/v1/revokes/batch', dict(targets=[dict(patient='p%d' % p) for p in range(lo, hi)])); first = must(c, '/v1/revokes?wait=10s', dict(patient='zz', app=A[0]))['id']
    for p in range(lo, hi): i = first - hi + p; every.append(i); [want[a].append(i) for a in want if a in mine[p]]
    every.append(first); want[A[0]].append(first)
def read(job):
    n, app, limit = job; after, ids = START, []
    for _ in range(400):
        code, b = c.http(n, '/v1/watch', dict(limit=limit, **(dict(after=after) if after else {}), **(dict(app=app) if app else {})), timeout=20); assert code == 200, (code, b)
        ids += [e['receipt'] for e in b['events']]; same = b['cursor'] == after; after = b['cursor']
        if same or (ids and ids[-1] == every[-1]): break
    return sorted(set(ids)) == (want[app] if app else every) or (job, ids[:20], (want[app] if app else every)[:20])
START = None
try:
    say(str(c.http('n1', '/v1/watch', dict(limit=1)))[:400])
    for again in 0, 1:
        if again: c.stop('n2'); c.start('n2'); until(lambda: c.ready('n2'), 60)
        say(list(ThreadPoolExecutor(10).map(read, [('n2', a, l) for a in [None, *want] for l in (3, 1000)])))
except Exception as e: say('stream failed', repr(e)[:600])
