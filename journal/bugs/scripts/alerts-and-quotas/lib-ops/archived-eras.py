#!/usr/bin/env python3
"""Not a find: every reader of history must answer the same once its eras are only in the archive, and fail or answer the same while the archive is unmounted."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from tools import *
c = Cluster().up(); shm = tempfile.mkdtemp(prefix='t-ops-', dir='/dev/shm'); clusters.append(type('X', (), {'close': lambda _: [shutil.rmtree(x, True) for x in (shm, shm + '.off')]})())
A, B, S = c.root + '/arch', shm, c.root + '/storage'; os.mkdir(A); os.mkdir(S); ids, holds = [], []
def rev(case, key=None, **t): r = c.must('/v1/revokes?wait=5s&case=' + case, t, headers={'Idempotency-Key': key} if key else {}); r = r.get('receipt', r); ids.append(r['id']); return r['id']
def hold(case, **t): r = c.must('/v1/holds?wait=5s', dict(t, case=case, reason='r')); r = r.get('receipt', r); ids.append(r['id']); return r['id']
def grants(apps, ps=range(12)):
    for p in ps:
        for a in apps: c.try_grant('p%d' % p, a)
c.ok('erasure', 'declare', 'db', '--owner', 'admin', '--within', '1m')
for gen in range(3):
    grants(['a', 'b%d' % gen, 'h%d' % gen]); rev('c1', 'key%d' % gen, patient='p1'); rev('c1', patient='p2', app='a'); rev('only%d' % gen, patient='p3', app='a', scope='labs'); grants(['a'], [1, 2])
    h = hold('c2', patient='p4'); c.must('/v1/holds/lift?wait=5s', dict(hold=h)); holds.append(hold('c3', app='h%d' % gen)); rev('c1', patient='p5'); rev('c4', app='b%d' % gen); grants(['b%d' % gen], [5, 6]); rev('c1', patient='p6')
    holds.append(hold('c2', patient='p%d' % (7 + gen))); c.grant('e%d' % gen, 'a', ends=stamp(2)); time.sleep(3)
    if gen == 2: break
    b = c.backup('b%d' % gen); c.off(); c.recover(b); c.ok('recover', 'apply', '--no-table'); time.sleep(1.5); c.confirm(*[('p%d' % p, a) for p in range(12) for a in 'a b0 b1 h0 h1'.split()])
def paged(n, path, body, field):
    out = []
    for _ in range(60):
        s, r = c.api(n, path, body, timeout=20)
        if s != 200: return s, r
        out += r.get(field, [])
        if not (r.get('more') if 'cursor' in r else r.get('next')): return s, out, r.get('exact')
        body = dict(body, after=r.get('cursor') or r['next'])
def ask(n):
    q = {}; post = lambda p, b: q.__setitem__(p + json.dumps(b), c.api(n, p, b, timeout=20)); page = lambda p, b, f: q.__setitem__(p + json.dumps(b), paged(n, p, b, f))
    for i in ids: post('/v1/receipts/%d?format=full' % i, None); post('/v1/roll-calls/%d' % i, None); page('/v1/affected', dict(receipt=i), 'grants')
    for k in 'c1 c2 c3 c4 only0'.split(): page('/v1/affected', dict(case=k), 'grants'); post('/v1/cases/summary', dict(case=k)); post('/v1/searches', dict(case=k)); post('/v1/erasures/report', dict(case=k))
    for p in ['p%d' % p for p in range(10)] + ['e0']: post('/v1/grants/history', dict(patient=p)); post('/v1/searches', dict(patient=p))
    for a in ('a', 'b0', 'h0'): page('/v1/watch', dict(app=a), 'events'); post('/v1/searches', dict(app=a))
    page('/v1/watch', {}, 'events'); post('/v1/holds/list', {}); post('/v1/restores', None); post('/v1/searches', dict(requester='admin')); post('/v1/erasures/report', {}); post('/v1/erasures/report', dict(receipt=ids[0]))
    def scrub(x): return {k: scrub(v) for k, v in x.items() if k not in ('proof', 'as_of', 'made', 'now', 'at_micros', 'signed')} if isinstance(x, dict) else [scrub(v) for v in x] if isinstance(x, (list, tuple)) else x
    return scrub(q)
def diff(a, b, path=''):
    if isinstance(a, dict) and isinstance(b, dict): return [d for k in {*a, *b} for d in diff(a.get(k), b.get(k), path + '.' + k)]
    if isinstance(a, list) and isinstance(b, list) and len(a) == len(b): return [d for i in range(len(a)) for d in diff(a[i], b[i], path + '[%d]' % i)]
    return [] if a == b else [(path, str(a)[:150], str(b)[:150])]
def compare(title, n, may_fail=False):
    new = ask(n); failed = [k for k in new if new[k][0] != before[k][0] and new[k][0] >= 500]
    say(title, n, len(new), 'asked,', len(failed), 'failed', {(k.split('{')[0].split('?')[0].rstrip('0123456789nul'), new[k][0], str(new[k][1].get('detail'))[:50]) for k in failed})
    for k in new:
        if k not in failed and (d := diff(before[k], new[k])): say('  DIFFERS', k, d[:3])
before = ask('n1'); say({(k, str(v)[:200]) for k, v in before.items() if v[0] != 200}); compare('before', 'n2')
c.show('archive', '--set', A + ',' + B); c.show('backup', 'n1', '--to', S)
def dropped(n): 
    r = c.json('backup', n, '--without-archive') if False else c.must('/v1/backups?archive=false', method='POST'); return r['archive_files'] if 'archive_files' in r else r
say(until(lambda: len(glob.glob(A + '/*read-by*')) >= 3, 120, 1), os.listdir(A)); time.sleep(35); say(dropped('n1'))
compare('archived', 'n1'); c.compact('n1'); c.compact('n2'); c.kill('n3'); shutil.rmtree(c.machine('n3') + '/data'); c.start('n3'); c.wait(); compare('new disk', 'n3')
for d in (A, B, S): os.rename(d, d + '.off')
for n in c.nodes: restart(c, n)
compare('unmounted', 'n2', True)
say('old key', str(c.api('n1', '/v1/revokes?wait=5s&case=c1', dict(patient='p1'), headers={'Idempotency-Key': 'key0'}))[:400])
say('lift', str(c.api('n1', '/v1/holds/lift?wait=5s', dict(hold=holds[1])))[:400]); say('hold revoke', str(c.api('n1', '/v1/holds/revoke?wait=5s', dict(hold=holds[0])))[:400])
c.show('revoke', '--patient', 'p2', n=300); c.show('receipt', 'export', ids[-1]); c.show('hold', 'list'); c.show('grants', '--patient', 'p2'); c.show('bundle', 'x.b', '--case', 'only2', n=200); c.show('erasure', 'show', '--case', 'only2'); c.show('affected', '--case', 'only2', '--out', 'x.csv'); c.show('watch', '--after', 'now'); c.show('backup', 'n1'); c.show('status', n=900)
verdict(False, 'see above')
