"""lives.py SEED WORD...: recoveries inside a recorded load, then eras that only the archive has."""
from lib import *
import random, mmap, collections, gzip, traceback, pickle
from concurrent.futures import ThreadPoolExecutor
seed = int(sys.argv[1]); R = random.Random(seed); on = lambda w: w in sys.argv; ns = time.monotonic_ns; OLD = os.environ.get('OLD'); sys.argv.append('evidence')
c = Cluster(3, prod=OLD if on('old') else None, heap='700m'); c.up(); H = ['h1', 'h2']; bad = collections.defaultdict(list); seen = collections.Counter()
c.feeder('fd1'); [c.agent(h) for h in H]; open(c.root + '/board', 'w').truncate(16 << 20); f = open(c.root + '/board', 'r+b'); board = mmap.mmap(f.fileno(), 0); [c.java('w' + h, 'Sweep', c.root, c.hostdir(h), 'w' + h) for h in H]
lock = threading.Lock(); T = {}; bykey = collections.defaultdict(list); ops = []; holds = []; life = 0; going = True; gate = threading.Event(); gate.set(); idle = set(); local = threading.local(); receipts = {}
def req(path, body=None, key=None, n=None, tries=10**9, method=None):
    for _ in range(tries):
        m = n or random.choice(c.names); cs = local.__dict__.setdefault('c%d' % life, {}); l = life
        try:
            h = cs.pop(m, None) or http.client.HTTPSConnection('127.0.0.1', c.port(m) + 2, context=c.ctx, timeout=15); h.request(method or ('GET' if body is None else 'POST'), '/v1/' + path, None if body is None else json.dumps(body), {'Authorization': 'Bearer ' + c.token, **({'Idempotency-Key': key} if key else {})})
            r = h.getresponse(); code, b = r.status, r.read(); cs[m] = h; b = json.loads(b) if b[:1] == b'{' else b; local.life = l
        except (OSError, http.client.HTTPException) as e: code, b = 0, repr(e)
        if code not in (0, 401, 429, 503): break
        time.sleep(.1)
    return code, b
covers = lambda t, k: all(t.get(f, v) == v for f, v in zip(('patient', 'app', 'scope'), k)); tgt = lambda k: dict(zip(('patient', 'app', 'scope'), k))
def ticket(k, s, began, l, held):
    with lock:
        if s in T: T[s]['k'] == k or bad['ticket for two grants'].append((s, k, T[s])); not held and T[s]['end'] and T[s]['end'][0].get('done', 1e30) < began and bad['ended ticket is served'].append((s, T[s])); return
        x = T[s] = dict(k=k, slot=len(T) + 1, s=began, t=ns(), life=l, end=[], holds=[], tk=s); bykey[k].append(x); b = s.encode(); board[x['slot'] * 64 + 1:x['slot'] * 64 + 1 + len(b)] = b; board[x['slot'] * 64] = len(b)
def load(t):
    r = random.Random(seed * 99 + t); n = 0; mine = []; keys = [('p%d-%d' % (t, p), 'a%d-%d' % (t, (p + a) % 8), s) for p in range(150) for a in range(3) for s in 'xy']
    def do(kind, path, body, target):
        x = dict(kind=kind, q=target, s=ns(), life=life); under = [y for k in keys if covers(target, k) for y in bykey[k]]; ops.append(x)
        for y in under: 'revoke' in kind and y['end'].append(x); 'hold' == kind and y['holds'].append(x)
        code, b = req(path + '?wait=8s', body, 'k%d-%d' % (t, n)); x.update(c=code, t=ns(), alife=local.life); seen[kind, code] += 1
        if code in (200, 202): x['id'] = b['id']; x['r'] = b
        if code == 200: x['done'] = x['t']; receipts[b['id']] = b
        if code not in (200, 202): [y['end'].remove(x) for y in under if x in y['end'] and x['life'] == life]
        return x
    while going:
        idle.add(t); gate.wait(); idle.discard(t); n += 1; d = r.random(); k = keys[int(r.random() * min(len(keys), 500 + n // 3))]; g = tgt(k); w = r.random(); wide = {f: g[f] for f in (['app'] if w < .025 else ['patient'] if w < .15 else ['patient', 'app'] if w < .3 else g)}; case = 'case-%d' % r.randrange(6)
        if d < .7 or n < 300:
            s = ns(); code, b = req('lookups', g)
            if 'ticket' not in b: code, b = req('grants', dict(g, epoch=b['epoch'])); seen['grant', code] += 1
            if 'ticket' in b: ticket(k, b['ticket'], s, local.life, 'hold' in b)
        elif d < .85: x = do('revoke', 'revokes', wide, wide)
        elif d < .94: x = do('hold', 'holds', dict(wide, case=case, reason='r%d' % n), wide); 'id' in x and (mine.append(x), holds.append(x))
        elif mine and r.random() < .85:
            h = mine.pop(r.randrange(len(mine))); h['closing'] = ns(); x = do(*(('lift', 'holds/lift') if r.random() < .75 else ('lift-revoke', 'holds/revoke')), dict(hold=h['id']), h['q'])

        time.sleep(.004 if n > 400 else 0)
def guarded(t):
    try: load(t)
    except Exception: traceback.print_exc(); idle.add(t)
def fx(x): return [m[x['slot'] * 4:x['slot'] * 4 + 4].tolist() for m in FX]
def pause(): gate.clear(); until(lambda: len(idle) == 4, 60); time.sleep(2)
def show(*a, **k): v = c.cli(*a, **k); say(*a[:2], '->', v.returncode, (v.stdout + v.stderr)[-500:].replace('\n', ' | ')); return v
def chaos(stop):
    while not stop.wait(R.uniform(1, 3)): n = c.leader(5) or 'n1'; say('  kill', n); c.kill(n); c.start(n); until(lambda: c.ready(n), 60)
def step(*a):
    stop = threading.Event(); t = threading.Thread(target=chaos, args=(stop,)); on('kills') and t.start(); v = show(*a); stop.set(); on('kills') and t.join()
    return v if v.returncode in (0, 4) else show(*a)
at = lambda t: round(t / 1e9 - T0, 2); crashes = []
def check(what):
    for x in T.values():
        F = fx(x); last = max(f[0] for f in F); rev = min([f[1] for f in F if f[1]] + [1e30]); gap = [k for k in crashes if x['life'] == k['life'] and x['s'] > k['after']]; d = lambda: (what, x['k'], x['tk'], 'life', x['life'], 'made', at(x['t']), 'last', at(last), 'rev', rev < 1e30 and at(rev), [(o['kind'], o['q'], at(o['s']), o.get('id'), o['c']) for o in x['end'][:2] + x['holds'][-2:]])
        if any(last > o.get('done', 1e30) for o in x['end']): bad['effect after receipt'].append(d())
        if rev < min([o['s'] for o in x['end']] + [1e30]) and not x.get('finished'): bad['valid called revoked' + ' (gap)' * bool(gap)].append(d())
        if gap and last > gap[0]['t'] + 5e9: bad['gap ticket works'].append(d())
        if any(h.get('done', 1e30) < last and 'closing' not in h for h in x['holds']): bad['effect under hold'].append(d())
        seen['tickets checked'] += 1; seen['gap tickets'] += bool(gap)
    say(what, {k: len(v) for k, v in bad.items()})
ts = [threading.Thread(target=guarded, args=(t,), daemon=True) for t in range(4)]; assert until(lambda: len(req('registry')[1]['components']) == 2, 60); [t.start() for t in ts]
FX = [memoryview(mmap.mmap(os.open('%s/w%s.fx' % (c.root, h), os.O_RDWR), 0)).cast('q') for h in H]; time.sleep(15)
for source in [w for w in sys.argv if w in ('backup', 'survivor')]:
    time.sleep(7); k = dict(life=life, before=ns()); src = '%s/src%d' % (c.root, life)
    if source == 'backup': b = req('backups', method='POST')[1]; shutil.move(b['directory'], src)
    else: n = R.choice(c.names); k['before'] -= 2e9; c.kill(n); shutil.move(c.data(n), src)
    k['after'] = ns(); time.sleep(7); c.kill(*c.names); k['t'] = ns(); crashes.append(k); [shutil.rmtree(c.data(n), ignore_errors=True) for n in c.names]; c.prod = PROD; say('lost; tickets', len(T), 'ops', len(ops))
    k['kept'] = json.loads(c.cli('recover', 'start', src, '--old-log-is-off', '--json').stdout)['kept_through']; c.token = open(c.dir + '/admin.token').read().strip(); c.ctx = ssl.create_default_context(cafile=c.dir + '/authority.pem'); c.ctx.check_hostname = False; life += 1; c.up()
    c.stop('fd1', *H); c.feeder('fd1'); [c.agent(h) for h in H]; time.sleep(4); tables = glob.glob(c.root + '/h*/lost-table-*'); step('recover', 'apply', '--table', *tables)
    open(c.root + '/g.csv', 'w').write('patient,app,scope,since\n' + ''.join('%s,%s,%s,2020-01-01T00:00:00Z\n' % k for k in list(bykey) if bykey[k]))
    step('recover', 'confirm', 'g.csv', '--exported', time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(time.time() - 1))); time.sleep(3); pause(); check('life %d' % life); say(req('recovery')[1])
    for i, r in list(receipts.items()):
        if i <= k['kept'] and not any(o['kept'] < i < o['next'] for o in crashes[:-1]) and R.random() < .3:
            code, b = req('receipts/%d' % i); seen['old receipts'] += 1; diff = {f: (r.get(f), b.get(f)) for f in set(r) | set(b) if r.get(f) != b.get(f) and f not in ('repeated', 'live_again', 'still_live')}; diff and bad['receipt changed'].append((i, diff))
    k['next'] = list(req('recovery')[1].values())[0]['recovery']['id']
    for h in holds: h.setdefault('closing', ns())
    while hs := req('holds/list', {})[1].get('holds', []):
        hs = [h for h in hs if h['id'] != k['next']]
        if not hs or not all(x[0] in (200, 202) for x in list(ThreadPoolExecutor(8).map(lambda h: req('holds/lift', dict(hold=h['id'])), hs))): break
    time.sleep(2); t = ns(); time.sleep(2)
    for x in T.values():
        if not x['end'] and all(x['life'] > o['life'] or x['t'] < o['before'] for o in crashes):
            seen['valid checked'] += 1
            if min(f[0] for f in fx(x)) < t: bad['valid does not work'].append((x['k'], x['tk'], x['life'], [[v and at(v) for v in f] for f in fx(x)], req('lookups', tgt(x['k']))))
    gate.set()
time.sleep(4); pause(); check('end')
def report():
    for k, v in bad.items(): print('BAD', k, len(v), *[str(x)[:700] for x in v[:4]], sep='\n   ')
    say(dict(seen)); bad.clear()
report()
if on('archive'):
    ids = [i for i in receipts if req('receipts/%d' % i)[0] == 200]; ps = sorted({k[0] for k in bykey}); Q = []; pick = R.sample(ids, 60) + [k['next'] for k in crashes] + [k['kept'] for k in crashes]
    for i in pick: Q += [('receipts/%d' % i, None), ('receipts/%d?format=full' % i, None), ('roll-calls/%d' % i, None), ('standings/%d' % i, None), ('summary?first=%d&last=%d' % (i, i), None), ('completion?first=%d&last=%d' % (i, i), None)]
    Q += [('affected', dict(receipt=i)) for i in pick[:25]] + [('affected', dict(app='a0-1')), ('holds/list', {}), ('registry?version=2', None), ('registry', None), ('recovery', None), ('restores', None), ('watch', {}), ('watch', dict(app='a1-2')), ('watch', dict(after='now')), ('checkpoint', None)]
    for p in R.sample(ps, 50): Q += [('grants/history', dict(patient=p)), ('searches', dict(patient=p, include='holds')), ('searches', dict(patient=p)), ('grants/list', dict(patient=p))]
    for x in ['case-%d' % i for i in range(4)] + ['recovery-%d' % k['next'] for k in crashes]: Q += [('searches', dict(case=x, include='holds')), ('cases/summary', dict(case=x)), ('affected', dict(case=x)), ('bundles', dict(case=x))]
    def clean(b):
        if isinstance(b, bytes): return [l for l in gzip.decompress(b).splitlines() if l.startswith(b'{"request')].__len__() if b[:2] == b'\x1f\x8b' else b
        return {k: clean(v) for k, v in b.items() if k not in ('proof', 'checkpoint', 'endorsement')} if isinstance(b, dict) else [clean(v) for v in b] if isinstance(b, list) else b
    def ask(): return [(lambda r: (r[0], clean(r[1])))(req(p, b, tries=3)) for p, b in Q]
    def compare(what):
        B = ask(); n = collections.Counter()
        for q, a, b in zip(Q, A, B):
            kind = q[0].split('?')[0].rstrip('0123456789'); n[kind, 'same' if a == b else b[0]] += 1
            if a != b and n[kind, b[0]] <= 2: print('   DIFF', q, *([str({f: (a[1].get(f), b[1].get(f)) for f in set(a[1]) | set(b[1]) if a[1].get(f) != b[1].get(f)})[:500]] if a[0] == b[0] and isinstance(a[1], dict) else [a[0], str(b)[:330]]))
        say(what, dict(n)); pickle.dump((Q, A, B), open('%s/%s.pk' % (c.root, what), 'wb'))
    A = ask(); say(collections.Counter(a[0] for a in A)); st = '/dev/shm/t-core-store-%d' % os.getpid(); os.makedirs(st); c.after.append(lambda: shutil.rmtree(st)); show('backup', 'n1', '--to', st)
    say(until(lambda: all('in the archive alone' in c.log(n) for n in c.names), 100)); c.stop(*c.names); c.up(); compare('archived')
    c.kill('n2'); shutil.rmtree(c.data('n2')); c.start('n2'); until(lambda: c.ready('n2'), 60); compare('wiped')
    c.stop(*c.names); segs = glob.glob(st + '/**/era-000001*.seg', recursive=True) + glob.glob(c.dir + '/nodes/**/era-000001*.seg', recursive=True); say(segs); [os.remove(s) for s in segs]; c.up(); compare('lost')
    for h in req('holds/list', {})[1].get('holds', [])[:2]: say(str(req('holds/lift?wait=3s', dict(hold=h['id']), tries=3))[:200])
