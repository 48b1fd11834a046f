"""holds.py ROOT load SEED | check | plant: the load and the checker of `run.py ... holds`. Every answer must be right at some position between its request and its reply."""
import array, copy, glob, http.client, itertools, mmap, os, random, ssl, sys, threading, traceback
from bisect import bisect_left, bisect_right
from names import *
import follow, types
G = 600; OWN = 540; ALL = 9600; INF = float('inf'); D = collections.defaultdict; ns = time.monotonic_ns; nm = lambda k: ('p%d' % (k // 6), 'a%d' % (k // 60 * 2 + k // 3 % 2), 's%d' % (k % 3)); COV = D(list)
for k in range(ALL):
    p, a, s = nm(k)
    for t in ((p, a, s), (p, a, ''), (p, '', ''), ('', a, '')): COV[t].append(k)
spell = lambda t: {f: v for f, v in zip(('patient', 'app', 'scope'), t) if v}; act = lambda r: r.get('hold', {}).get('action', 'revoke')
PATH = dict(hold='holds?', bar='bars?', lift='holds/lift?', turn='holds/revoke?', turnbar='holds/revoke?bar=true&', revoke='revokes?', grant='grants', lookup='lookups', lookups='lookups/batch', grants='grants/batch', list='holds/list')
ACT = dict(hold='hold', bar='revoke_and_bar', lift='lift', turn='revoke', turnbar='revoke_and_bar', revoke='revoke')
def load(root, seed):
    C = json.load(open(root + '/load.json')); R = random.Random(seed); ctx = ssl.create_default_context(cafile=root + '/c/authority.pem'); ctx.check_hostname = False; local = threading.local(); lock = threading.Lock(); num = itertools.count(1)
    out = open(root + '/record.jsonl', 'a'); bf = open(root + '/board', 'r+b'); board = mmap.mmap(bf.fileno(), 0); shown = {}; slots = itertools.count(1); old = []; hot = lambda: int(R.random() ** 3 * OWN); wall = lambda: time.time_ns() // 1000; given = {}; open(root + '/filled', 'w').write('0')
    def web(op, q, key=None):
        n = R.choice(list(C['nodes'])); conns = local.__dict__; who = 'ward' if q.get('case') == 'ward' or q.get('reason') == 'ward' else 'admin'; x = dict(op=op, q=q, key=key, via=n, s=ns(), c=0, r={})
        try:
            c = conns.pop(n, None) or http.client.HTTPSConnection('127.0.0.1', C['nodes'][n], context=ctx, timeout=6)
            c.request('POST', '/v1/' + PATH[op] + ('wait=' + R.choice(['1ms', '300ms', '5s']) if op in ACT else ''), json.dumps(q), {'Authorization': 'Bearer ' + C['tokens'][who], **({'Idempotency-Key': key} if key else {})}); r = c.getresponse(); x.update(r=json.loads(r.read()), c=r.status); conns[n] = c
        except (OSError, http.client.HTTPException, ValueError): pass
        x['t'] = ns(); [keep(y) for y in (items(x) if op in ('lookups', 'grants') else [x])]; return x
    def items(x):
        """A batch is recorded as its single calls."""
        r = x['r']; con, ends = ({v['index']: v for v in r.get(f, [])} for f in ('conflicts', 'ends'))
        for j, q in enumerate(x['q']['grants']):
            y = dict(x, op=x['op'][:-1], q=q, key=x['key'] and '%s/%d' % (x['key'], j), r={} if x['c'] in follow.UNSURE else r); v = con.get(j)
            if x['c'] == 200 and not v: y['r'] = r['grants'][j] if x['op'] == 'lookups' else dict(epoch=q['epoch'], ticket=r['tickets'][j], ends=ends[j]['ends'], batch=1)
            elif x['c'] == 200: y.update(c=409, r=dict(type='epoch-mismatch', epoch=v['epoch'])) if v['epoch'] != q['epoch'] else y.update(c=409, r=dict(type='held')) if 'hold' in v else y.update(c=400, r={})
            if x['c'] not in (429, 0, 503) or x['op'] == 'grants' and x['c'] != 429: yield y
    def keep(x):
        r, q = x['r'], x['q']
        with lock:
            if 'ticket' in r and shown.get(k := COV[canon(q)][0], -1) < r['epoch']:
                shown[k] = r['epoch']; j = x['slot'] = next(slots); b = r['ticket'].encode(); board[65537 + j * 64:65537 + j * 64 + len(b)] = b; board[65536 + j * 64] = len(b); memoryview(board)[:65536].cast('i')[k] = j
            out.write(json.dumps(x) + '\n')
    def sure(op, q, key=None):
        for _ in range(600):
            x = web(op, q, key)
            if x['c'] not in (0, 408, 429, 503): break
            time.sleep(.1)
        op == 'grants' or old.append((op, q, key)); return x if op == 'grant' else x['r'].get('id')
    key = lambda: 'k%d' % next(num); nap = lambda: time.sleep(R.choice([0, .02, .3, 1.5, 5]) * R.random())
    def target(k): p, a, s = nm(k); return spell(R.choices([(p, a, s), (p, a, ''), (p, '', ''), ('', a, '')], [5, 2, 2, 1])[0])
    def holds():
        k = hot() if R.random() < .5 else R.randrange(ALL if C['mass'] else G); ts = [target(k) for _ in range(R.choice([1, 1, 2, 3]))]; ts = [dict(t, case='ward' if 'patient' in t and t.get('app') in C['ward'] and R.random() < .5 else 'c%d' % R.randrange(4)) for t in ts]; hs = [(sure('hold', dict(t, reason='r'), key()), t) for t in ts]; R.shuffle(hs)
        for h, t in hs:
            nap(); op = R.choices(['lift', 'turn', 'turnbar'], [6, 1, 2 * ('patient' not in t)])[0]; i = h and sure(op, dict(hold=h, **(dict(reason='ward') if t['case'] == 'ward' else {})))
            if i and op == 'turnbar': nap(); sure('lift', dict(hold=i))
    def bars(): time.sleep(R.expovariate(.4)); i = sure('bar', dict(app=nm(hot())[1], case='b', reason='r'), key()); nap(); i and sure('lift', dict(hold=i))
    anend = lambda: iso(wall() + int(R.choice([4, 4, 4, 20, 120, 5000, 120000]) * R.uniform(.15, 1) * 1e6))
    def mover(ks):
        def move():
            """The only caller that grants these. It moves their ends either way, and learns each outcome."""
            g = spell(nm(R.choice(ks))); v = web('lookup', g); time.sleep(R.expovariate(5))
            if v['c'] == 200 and ('ticket' not in v['r'] or R.random() < .5): sure('grant', dict(g, epoch=v['r']['epoch'], ends=anend(), **(dict(extends=v['r']['ends']) if 'ends' in v['r'] and R.random() < .7 else {})), key())
        return move
    def mass():
        """The only caller that grants these. So many end together, soon or far ahead, that the log tells the hosts before it makes the receipts."""
        gs = [spell(nm(k)) for k in range(G, ALL)]; v = web('lookups', dict(grants=gs)); end = iso(wall() + int(R.choice([6, 12, 80, 3000, 3000]) * 1e6))
        if v['c'] == 200: sure('grants', dict(grants=[dict(g, epoch=s['epoch'], ends=end, **(dict(extends=s['ends']) if 'ends' in s and R.random() < .5 else {})) for g, s in zip(gs, v['r']['grants'])]), key()); time.sleep(R.uniform(10, 30))
    def pokes(): k = R.randrange(G, ALL); web('lookup', spell(nm(k))); R.random() < .3 and sure('revoke', target(k), key()); time.sleep(R.expovariate(20))
    def grants():
        g = spell(nm(hot())); v = web('lookup', g)
        if v['c'] == 200:
            e = v['r']['epoch']; end = given.setdefault((canon(g), e), anend() if R.random() < .25 else None); web('grant', dict(g, epoch=e, **(dict(ends=end) if end else {})))
            if R.random() < .03: time.sleep(R.random()); h = sure('hold', dict(g, epoch=e, case='e', reason='r'), key()); h and sure('lift', dict(hold=h))
        time.sleep(R.expovariate(30))
    def revokes(): t = target(hot()); 'patient' in t and sure('revoke', t, key()); time.sleep(R.expovariate(8))
    def late(): old and web(*R.choice(old[-30:] if R.random() < .5 else old)); time.sleep(R.expovariate(15))
    def lists(): web('list', dict(patient=nm(hot())[0]) if R.random() < .5 or C['mass'] else {}); time.sleep(R.expovariate(8))
    def loop(f):
        while not os.path.exists(root + '/stop'):
            try: f()
            except Exception: traceback.print_exc(); time.sleep(.5)
    ts = [threading.Thread(target=loop, args=(f,), daemon=True) for f in [holds] * 14 + [grants] * 10 + [bars, revokes, revokes, late, late, lists, lists] + [mover(range(OWN + j, G, 4)) for j in range(4)] + [mass, pokes, pokes] * C['mass']]; [t.start() for t in ts]; [t.join() for t in ts]; out.close()
def final(c):
    from final import ask
    rs, after = [], 0
    while after is not None: b = ask(c, '/v1/searches', dict(after=after, limit=1000, include='holds')); rs += b['receipts']; after = b.get('next')
    read, now, plain = ns(), time.time(), [r['id'] for r in ask(c, '/v1/searches', dict(after=0, limit=1000))['receipts']]
    # The log goes on ending grants. One that it has just ended gets until 6 s after its request to be complete.
    due = [(us(r['requested']['earliest']) / 1e6 + 6, i) for i, r in enumerate(rs) if r['state'] != 'complete' and r['requester'] == '(end date)']
    for at, i in [(at, i) for at, i in due if now < at <= now + 6]:
        time.sleep(max(0, at - time.time())); again, = ask(c, '/v1/searches', dict(after=rs[i]['id'] - 1, limit=1, include='holds'))['receipts']; assert again['id'] == rs[i]['id']; rs[i] = again; print('read again:', again['id'], again['state'])
    json.dump(dict(read=read, receipts=rs, plain=plain), open(c.root + '/final.json', 'w'))
def read(d):
    R = dict(json.load(open(d + '/faults.json')), **json.load(open(d + '/final.json')), xs=[json.loads(l) for l in open(d + '/record.jsonl')], follow=[json.loads(l) for l in open(d + '/follow.jsonl')], ev=[])
    for f in glob.glob(d + '/*.ev'):
        o = open(f, 'rb'); n = int.from_bytes(o.read(16)[:8], 'little'); a = array.array('q', o.read(16 * n)); w = os.path.basename(f)[:-3]; R['ev'] += [(w, v >> 2, v & 3, t) for v, t in zip(a[::2], a[1::2]) if t]
    return R
def check(R):
    bad, seen = D(list), collections.Counter(); F = {r['id']: r for r in R['receipts']}; top = max(F); mono = lambda t: us(t) * 1000 - R['offset']; at = lambda t: round((t - R['t0']) / 1e9, 3); fail = lambda p, *why: bad[p].append(why)
    sorted(F) == list(range(1, top + 1)) or fail('LOG-1 ids'); T = {i: canon(r['target']) for i, r in F.items()}; closed, hist, over = {}, D(list), D(list)
    for i, r in sorted(F.items()):
        seen['receipts: ' + ('end' if r['requester'] == '(end date)' else act(r))] += 1; h = r.get('hold', {}).get('closes'); r['state'] == 'complete' or fail('BR-13 never complete', i)
        if h: closed.get(h) == INF and T[h] == T[i] or fail('HD-3 closes no open hold', i, h); closed[h] = i
        if r['requester'] == '(end date)': seen['ends during holds'] += any(closed[h] == INF for h in over[COV[T[i]][0]])
        if act(r) in ('hold', 'revoke_and_bar'): closed[i] = INF; [over[k].append(i) for k in COV[T[i]]]
        if act(r).startswith('revoke'): [hist[k].append(i) for k in COV[T[i]]]
    R['plain'] == [i for i in sorted(F) if act(F[i]).startswith('revoke')][:len(R['plain'])] or fail('HD-11 a default search')
    ofpatient = D(list); [ofpatient[T[h][0]].append(h) for h in closed]
    first, ident, send, done, known, owner = {}, lambda x: x['key'] or (x['op'], x['q']['hold']), {}, D(lambda: INF), [], {}; W = [x for x in R['xs'] if x['op'] in ACT]
    for x in W: first[ident(x)] = min(first.get(ident(x), INF), x['s'])
    for x in W:
        if x['c'] not in (200, 202): continue
        r, q = x['r'], x['q']; i = r['id']
        if i not in F or fixed(r) != fixed(F[i]) or r.get('hold') != F[i].get('hold') or (r['state'] == 'complete' and brief(r) != brief(F[i])): fail('LOG-1 RC-10 a receipt changed', i); continue
        if act(r) != ACT[x['op']] or (closed.get(q['hold']) != i if 'hold' in q else T[i] != canon(q)): fail('HD-3 HD-6 not the receipt of its request', x)
        if owner.setdefault(ident(x), i) != i: fail('HD-8 one key, two receipts', x)
        if 'epoch' in q and bisect_right(hist[COV[T[i]][0]], i) != q['epoch']: fail('HD-8 held in another epoch', x)
        send[i] = first[ident(x)]; known.append((x['t'], i))
        if r['state'] == 'complete': done[i] = min(done[i], x['t'])
    spare = collections.Counter({ident(x): (ACT[x['op']], x['q'].get('hold') or canon(x['q'])) for x in W if ident(x) not in owner}.values())
    for i, r in F.items():
        if i not in send and r['requester'] != '(end date)': w = act(r), r.get('hold', {}).get('closes') or T[i]; spare[w] -= 1; spare[w] < 0 and fail('HD-8 a receipt that no request explains', i)
    more, through = follow.facts(R); known += more; [done.__setitem__(i, min(done[i], t)) for i, t in through.items()]; known += [(x['t'], x['r']['hold']['id']) for x in R['xs'] if x['op'] == 'lookup' and x['c'] == 200 and 'hold' in x['r']]
    spells = follow.wrong(R, True); spells = [(s - 3e9, t + 3e9, ms) for s, t, ms in spells]
    askew = lambda a, b: any(s < b and a < t + 35e9 and any(n == 'h1' and ms and s < u < t for u, n, ms in R['steps']) for s, t, _ in spells)  # Most nodes' clocks were wrong, and the hosts' too.
    known.sort(); times = [t for t, _ in known]; floor = list(itertools.accumulate((i for _, i in known), max)); early = list(itertools.accumulate((send.get(i, 0) for i in range(top + 1)), max))
    low = lambda s: floor[j - 1] if (j := bisect_left(times, s)) else 0; late = lambda i: times[j] if (j := bisect_left(floor, i)) < len(times) else INF; soonest = lambda i: early[i] if i < INF else INF
    span = lambda x: range(low(x['s']), bisect_right(early, x['t'])); held = lambda k, p: [h for h in over[k] if h <= p < closed[h]]; epoch = lambda k, p: bisect_right(hist[k], p); could, live, tickets, slots = D(lambda: INF), D(lambda: INF), {}, {}
    turns = lambda k, ps: [p for p in [ps.start, *hist[k], *over[k], *(closed[h] for h in over[k])] if ps.start <= p < ps.stop]  # The positions at which a grant's state may differ.
    keyed = {x['key']: x['s'] for x in sorted(R['xs'], key=lambda x: -x['s'])}  # A key keeps its first refusal.
    for x in R['xs']:
        op, q, r = x['op'], x['q'], x['r']; seen['requests'] += 1; kind = r.get('type', '').split(':')[-1]; seen['%s %s' % (op, 'unknown' if x['c'] in (0, 408, 429, 503) else kind or 'ok')] += 1
        if x['c'] not in (0, 200, 202, 408, 409, 429, 503) and not (x['c'] == 400 and 'ends' in q and (mono(q['ends']) < x['t'] or x['key'] or any(s < x['t'] and x['s'] < t + 3e9 for s, t, _ in follow.wrong(R, True)))): fail('unexpected error', x)
        if op in ('grant', 'lookup'):
            k = COV[canon(q)][0]
            if op == 'grant' and x['c'] != 409 and any(epoch(k, p) == q['epoch'] and not held(k, p) for p in turns(k, span(x) if x['c'] == 200 else range(low(x['s']), (hist[k][q['epoch']:] or [top])[0] + 1))): could[k, q['epoch']] = min(could[k, q['epoch']], x['s'])
            if x['c'] == 200:
                h = r.get('hold', {}).get('id'); g = k, r['epoch']
                any(epoch(k, p) == r['epoch'] and (h in held(k, p) if h else 'batch' in r or not held(k, p)) for p in turns(k, span(x))) or fail('LOG-7 HD-3 no position gives this state', x)
                if 'ticket' in r: live[g] = min(live[g], x['t']); tickets.setdefault(g, r['ticket']) == r['ticket'] and tickets.setdefault(r['ticket'], g) == g or fail('HD-2 a ticket changed', x)
                if 'slot' in x: slots[x['slot']] = g
            if kind == 'held': any(held(k, p) for p in turns(k, span(dict(x, s=keyed[x['key']]) if x['key'] else x))) or fail('HD-4 refused with no hold', x)
            if kind == 'epoch-mismatch': r['epoch'] != q['epoch'] and any(epoch(k, p) == r['epoch'] for p in turns(k, span(x))) or fail('LOG-12', x)
        elif op == 'list' and x['c'] == 200:
            ps = span(x); hs = [h for h in (ofpatient[q['patient']] if q else closed) if h < ps.stop and closed[h] > ps.start and q.get('patient', T[h][0]) == T[h][0]]; got = [h['id'] for h in r['holds']]; any(got == [h for h in hs if h <= p < closed[h]][:len(got) if 'next' in r else None] for p in [ps.start, *hs, *map(closed.get, hs)] if ps.start <= p < ps.stop) or fail('LOG-7 a list of holds', at(x['s']), got)
        elif x['c'] == 409:
            i = closed.get(q.get('hold') or owner.get(x['key']))
            if i and (soonest(i) > x['t'] or 'hold' in q and act(F[i]) == ACT[op]): fail('HD-3 refused as closed', x)
    for g, t in live.items(): could[g] < t or fail('HD-4 live, though never granted outside a hold', g, at(t))
    # Ends. The calls for one grant in one epoch either ask for the same end, or come one after another.
    calls = D(dict)
    for x in sorted(R['xs'], key=lambda x: x['s']):
        if x['op'] == 'grant' and 'ends' in x['q']:
            o = calls[COV[canon(x['q'])][0], x['q']['epoch']].setdefault(x['key'] or x['s'], dict(s=x['s'], t=INF, asked=us(x['q']['ends']), got=None, c=0, keyed=bool(x['key'])))
            if o['t'] == INF and x['c'] not in follow.UNSURE: o.update(t=x['t'], c=x['c'], got=us(x['r'].get('ends')) if x['c'] == 200 else None, tries=x['s'] != o['s'])
    def ends(g, i):
        """The ends that the grant may have had at that position, or at any."""
        os_ = list(calls.get(g, {}).values()); last = max([j for j, o in enumerate(os_) if o['got'] and o['keyed'] and i and o['t'] < early[i]] + [-1])
        return [o['got'] or o['asked'] for j, o in enumerate(os_) if j >= last and (not i or o['s'] < late(i))]
    ender = lambda k, e: F[hist[k][e]]['requester'] if e < len(hist[k]) else None
    for x in R['xs']:
        if x['op'] == 'lookup' and x['c'] == 200 and 'ticket' not in x['r'] and live.get(g := (COV[canon(x['q'])][0], x['r']['epoch']), INF) < x['s'] and not (ender(*g) and any(e * 1000 - R['offset'] < x['t'] for e in ends(g, None))): fail('HD-2 ended with no revoke', x)
        if x['op'] == 'lookup' and x['c'] == 200 and 'ticket' in x['r'] and (os_ := list(calls.get((COV[canon(x['q'])][0], x['r']['epoch']), {}).values())):
            last = max([j for j, o in enumerate(os_) if o['got'] and o['keyed'] and o['t'] < x['s']] + [-1]); end = us(x['r'].get('ends'))
            any(end == (o['got'] or o['asked']) or (not o['got'] and o['asked'] <= end <= (x['t'] + R['offset']) / 1000) for j, o in enumerate(os_) if j >= last and o['s'] < x['t']) or fail('LOG-15 an end that nobody asked for', at(x['s']), x['q'], x['r'], [(at(o['s']), o['c'], iso(o['asked'])) for o in os_][-3:])
    final = {g: max(max(o['got'] or o['asked'] for o in os_.values()) * 1000 - R['offset'], max(o['t'] if o['keyed'] else 0 for o in os_.values()), live[g]) for g, os_ in calls.items() if live.get(g, INF) < INF}
    for g, t in final.items(): ender(*g) or t > R['stopped'] or fail('LOG-13 never', g, at(t))
    for i, r in F.items():
        (a0, a1), (c0, c1) = ([mono(r[m][e]) for e in ('earliest', 'latest')] if m in r else (0, INF) for m in ('accepted', 'completed'))
        if min(a1, c1) < early[i] - 1e6 or a0 > late(i) + 1e6 or c0 > done[i] + 1e6:
            if askew(early[i], done[i]): seen['wrong times while most clocks were wrong'] += 1; R.setdefault('askew', []).append((i, at(early[i]), at(late(i)), at(a0), at(a1)))
            else: fail('RC-3', i, 'sent', at(early[i]), 'known', at(late(i)), 'done', at(done[i]), [at(t) for t in (a0, a1, c0, c1)])
    stale = {i: mono(r['last_stale']) + 2e5 if 'last_stale' in r and not askew(early[i], done[i]) else INF for i, r in F.items()}; overdue = {}; errors = follow.wrong(R); stop = {i: min(done[i], late(i) + 4e9, stale[i]) for i in F}; shut = {k: [(stop[h], soonest(closed[h]), h) for h in hs if stop[h] < soonest(closed[h])] for k, hs in over.items()}; R['shut'], R['slots'] = shut, slots
    for w, s, kind, t in R['ev']:
        k, e = slots[s]; i = hist[k][e] if e < len(hist[k]) else INF; seen[('effects', 'refused as held', 'refused as revoked')[kind]] += 1
        if kind == 0:
            for a, b, h in shut.get(k, ()): a < t < b and fail('HD-1 an effect in a hold', w, k, h, at(a), at(t))
            if i < INF and t > stop[i]: fail('RC-1 RC-2 DL-1 an effect after a revoke', w, k, i, at(t))
            if t > final.get((k, e), INF) + 4.5e9: overdue[k, e] = max(overdue.get((k, e), 0), t)
            for h, a, b in R['drained']: a < t < b and w.split('-')[1] == h and fail('HO-2 HO-3 an effect on a drained host', w, at(a), at(t))
        if kind == 1 and not any(early[h] < t or F[h]['requester'] == '(end date)' and errors and errors[0][0] < t for h in over[k]): fail('HD-5 held, and never was', w, k, at(t))
        if kind == 2 and (soonest(i) > t or F[i]['requester'] == '(end date)') and not (i < INF and any(v * 1000 - R['offset'] < t for v in ends((k, e), None))): fail('HD-5 DL-3 called revoked', w, k, e, at(t))
    for g, t in overdue.items():
        if R['rates'] or any(a < t and final[g] < b + 35e9 for a, b, _ in errors): seen['ends overrun beside a wrong clock'] += 1; seen['longest such overrun, ms'] = max(seen['longest such overrun, ms'], int((t - final[g]) / 1e6)); R.setdefault('overruns', []).append((g, at(final[g]), at(t)))
        else: fail('LOG-13 work went on', g, at(final[g]), at(t))
    sure = {g for g, t in live.items() if t < INF}; maybe = sure | {g for g, t in could.items() if t < INF}
    R['follow'] and follow.check(R, types.SimpleNamespace(F=F, T=T, cover=lambda t: COV.get(t, []), name=nm, n=ALL, hist=hist, sure=sure, maybe=maybe, live_by=live, tried=could, low=low, high=lambda t: bisect_right(early, t) - 1, late=late, earliest=soonest, ends=ends, endless=lambda g: False), bad, seen)
    seen['drains'] = len(R['drained']); [fail('LOG-2 LOG-4 ' + t) for t in R['trouble']]; return bad, seen
def plant(R):
    R['ev'] = R['ev'][::50]; check(R); X = R['xs']; s, (a, b, _) = next((s, R['shut'][k][0]) for s, (k, e) in R['slots'].items() if R['shut'].get(k))
    def answer(f, change): x = copy.deepcopy(next(x for x in X[::-1] if x['c'] == 200 and f(x))); x.pop('slot', 0); change(x); return dict(xs=X + [x])
    look = lambda x: x['op'] == 'lookup' and 'hold' in x['r']; first = next(x for x in X if x['op'] == 'hold' and x['c'] == 200)
    return follow.plant(R, check, follow.plants(R) + [('LOG-15', lambda: answer(lambda x: x['op'] == 'lookup' and 'ends' in x['r'], lambda x: x['r'].update(ends='2100-01-01T00:00:00Z'))), ('LOG-13 never', lambda: dict(stopped=R['stopped'] + 1e15)), ('RC-3', lambda: dict(offset=R['offset'] + 10**10)),
            ('LOG-10', lambda: dict(receipts=[dict(r, ended=r['ended'] + 99) if 'hold' not in r else r for r in R['receipts']])), ('HD-1', lambda: dict(ev=[('w-h1', s, 0, a + 1)])), ('RC-1', lambda: dict(ev=[('w-h1', j, 0, R['stopped'] + 9e9) for j in R['slots']])), ('HO-2', lambda: dict(ev=[('w-h1', s, 0, 2)], drained=[('h1', 1, 3)])), ('HD-5 held', lambda: dict(ev=[('w-h1', s, 1, 0)])), ('HD-5 DL-3', lambda: dict(ev=[('w-h1', s, 2, 1)])),
            ('HD-3 no position', lambda: answer(lambda x: look(x) and x['t'] - x['s'] < 1e7, lambda x: x['r'].pop('hold'))), ('HD-2 a ticket', lambda: answer(lambda x: look(x) and 'ticket' in x['r'], lambda x: x['r'].update(ticket='x'))), ('HD-2 ended', lambda: answer(lambda x: look(x) and 'ticket' in x['r'], lambda x: x['r'].pop('ticket'))),
            ('HD-4 live', lambda: answer(lambda x: look(x) and 'ticket' not in x['r'], lambda x: x['r'].update(ticket='x'))), ('a list', lambda: answer(lambda x: x['op'] == 'list' and x['r']['holds'], lambda x: x['r']['holds'].insert(0, first['r']))),
            ('HD-8 one key', lambda: answer(lambda x: x['op'] == 'hold', lambda x: x.update(key=first['key']))), ('HD-8 held in', lambda: answer(lambda x: x['op'] == 'hold' and 'epoch' in x['q'], lambda x: x['q'].update(epoch=10**6))), ('HD-6', lambda: answer(lambda x: x['op'] == 'lift', lambda x: x.update(op='turn'))), ('HD-11', lambda: dict(plain=[first['r']['id']]))])
if __name__ == '__main__':
    if sys.argv[2] == 'load': sys.exit(load(sys.argv[1], int(sys.argv[3])))
    R = read(sys.argv[1])
    if sys.argv[2] == 'plant': sys.exit(plant(R))
    bad, seen = check(R); n = collections.Counter(f.strip() or rest[0] for _, f, *rest in R['faults'] if (f.strip() and f[0] != ' ') or (not f.strip() and 'ended with' not in rest)); print(dict(sorted(seen.items()))); print('faults', sum(n.values()), dict(n))
    for k, v in bad.items(): print('VIOLATION', k, len(v), str(v[:3])[:1200])
    print('violations:', sum(map(len, bad.values()))); sys.exit(bool(bad))
