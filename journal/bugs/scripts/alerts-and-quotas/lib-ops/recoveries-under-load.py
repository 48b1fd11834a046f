#!/usr/bin/env python3
"""Not a find: recoveries inside a recorded load, with an export that claims every grant. Checks each ticket with a real guard, and each kept receipt. SEED picks the run."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from tools import *
import collections
seed = int(os.environ.get('SEED', 1)); rnd = random.Random(seed); LOST = os.environ.get('LOST')
c = Cluster(options=('--lease-ms', LOST.split(',')[0]) if LOST else ()).up(); c.host('h1'); c.await_lease('h1'); g = Guard(c, 'h1')
tickets, stops, receipts, gaps, bad, lock = {}, [], {}, [], [], threading.Lock()
def covers(t, x): return all(x[k] == v for k, v in t.items())
def call(r, path, body, **k): return c.api(r.choice(c.nodes), path, body, timeout=6, **k)
def work(r, stop, gen):
    while not stop.is_set():
        x = dict(patient='p%d' % r.randrange(260), app='a%d' % r.randrange(14), scope=r.choice(['labs', 'meds'])); k = r.random()
        if k < .72:
            p = [dict(x, patient='p%d' % r.randrange(260)) for _ in range(1)][0]; s, l = call(r, '/v1/lookups', p)
            if s != 200: continue
            t0 = now(); s, a = call(r, '/v1/grants', dict(p, epoch=l['epoch']))
            if s == 200: tickets.setdefault(a['ticket'], dict(x=p, sent=t0, got=now(), gen=gen))
            continue
        live = [v['x'] for v in list(tickets.values())]
        if live and r.random() < .7: x = r.choice(live)
        w = r.random(); t = x if w < .7 else {q: x[q] for q in ('patient', 'app')} if w < .88 else dict(patient=x['patient']) if w < .99 else dict(app=x['app'])
        e = dict(t=t, sent=now(), done=None, kind='revoke' if k < .88 else 'hold', lift=None, gen=gen); stops.append(e)
        s, a = call(r, '/v1/revokes?wait=5s', t) if e['kind'] == 'revoke' else call(r, '/v1/holds?wait=5s', dict(t, case='c', reason=os.urandom(6).hex()))
        if s == 200:
            e['done'] = now(); rc = a.get('receipt', a); e['id'] = rc['id']; receipts[rc['id']] = (now(), gen, {q: rc.get(q) for q in ('target', 'accepted', 'requested', 'bound_millis', 'lease_millis', 'stale_until')}, rc)
            if e['kind'] == 'hold' and r.random() < .6: e['lift'] = now(); e['lifted'] = call(r, '/v1/holds/lift?wait=5s', dict(hold=e['id'], reason='r'))[0]
        elif s not in (0, 202, 503): say('odd', s, a)
for gen in range(int(os.environ.get('GENS', 3))):
    stop = threading.Event(); ts = [threading.Thread(target=work, args=(random.Random(seed * 100 + gen * 10 + i), stop, gen)) for i in range(4)]; [t.start() for t in ts]
    time.sleep(9); n = rnd.choice(c.nodes); how = rnd.choice(['backup', 'survivor']); kept = now()
    if how == 'backup': source = c.backup('backup%d' % gen, n)
    else: c.kill(n); kept = now() - 2; source = c.survivor(n, 'survivor%d' % gen)
    after = now(); time.sleep(6); off = now(); c.off(); stop.set(); [t.join() for t in ts]; gaps.append((kept, after, off)); time.sleep(1); c.stop('h1')
    if LOST and gen == 0:
        os.rename(c.dir, c.dir + '.lost'); c.ok('init', *[x for n in c.nodes for x in ('--node', c.address(n))], '--lease-ms', LOST.split(',')[1]); os.mkdir(c.dir + '/replaced-lost')
        for f in ('receipt.pub', 'authority.pem'): shutil.copy(c.dir + '.lost/' + f, c.dir + '/replaced-lost')
    c.recover(source)
    if LOST and gen == 0: shutil.copy(c.dir + '.lost/hosts/h1/agent.json', c.dir + '/hosts/h1')
    c.host('h1'); c.await_lease('h1'); c.show('recover', 'apply', '--table', *c.tables('h1'), n=0); st = c.must('/v1/recovery')
    open(c.root + '/g.csv', 'w').write('patient,app,scope,since\n' + ''.join('%s,%s,%s,2020-01-01T00:00:00Z\n' % x for x in {tuple(v['x'].values()) for v in tickets.values()}))
    c.show('recover', 'confirm', 'g.csv', '--exported', stamp(-1), n=0); time.sleep(3); say(how, {k: v for k, v in st.items() if k != 'lost_clusters'}, 'lease', c.must('/v1/status')['lease_millis'])
    names = list(tickets); answers = dict(zip(names, g.all(names))); say(len(stops), 'stops;', collections.Counter(answers.values()), collections.Counter(e.get('lifted') for e in stops))
    for name, v in tickets.items():
        a = answers[name]; over = [e for e in stops if covers(e['t'], v['x'])]; k, _, _ = gaps[v['gen']]
        sure = [e for e in over if e['done'] and e['sent'] > v['got']]
        if a == 'works' and any(e['kind'] == 'revoke' or not e['lift'] for e in sure): bad.append(('works', v, sure))
        maybe = [e for e in over if (e['done'] or gaps[e['gen']][2] + 1) > v['sent'] or e['kind'] == 'hold']
        if v['got'] < k and a != 'works' and not maybe and not [e for e in stops if e['t'] == dict(app=v['x']['app'])]: bad.append(('stopped', a, v))
        if (a == 'revoked' or '+purged' in a) and not [e for e in maybe if e['kind'] == 'revoke']: bad.append(('falsely revoked', a, v))
        if v['sent'] > gaps[v['gen']][1] and a == 'works': say('note: first seen in a gap, and works', v)
    ids = [i for i, r in receipts.items() if r[0] < gaps[r[1]][0]]; ids = rnd.sample(ids, min(len(ids), 60))
    for i in ids:
        s, r = c.api('n1', '/v1/receipts/%d' % i); old = receipts[i][3]
        if s != 200 or any(r.get(q) != old[q] for q in old if q in r and q not in ('proof',)): bad.append(('receipt', i, s, {q: (old[q], r.get(q)) for q in old if r.get(q) != old[q]}))
    i = min(ids); c.ok('receipt', 'export', i, '--out', 'r%d.json' % gen); c.show('verify', 'r%d.json' % gen, '--key', c.dir + '/receipt.pub', n=300)
    for b in bad[:6]: say('BAD', str(b)[:700])
    if bad: break
    c.show('recover', 'finish', '--revoke', n=0); 
    for name, a in answers.items():
        if a.startswith('held'): stops.append(dict(t=tickets[name]['x'], sent=0, done=None, kind='revoke', lift=None, gen=gen))
verdict(bool(bad), '%d faults in %d tickets' % (len(bad), len(tickets)))
