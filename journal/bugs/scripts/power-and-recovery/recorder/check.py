"""check.py ROOT [plant]: checks a record against the promises. With 'plant', spoils the record in one way at a time, and the check must name each.
Receipt ids give the order of revokes. Every answer must be right at some position of that order between its request and its reply, and positions never go back."""
import array, base64, copy, glob, os, sys
from bisect import bisect_left, bisect_right
from names import *
import follow, types
INF = float('inf'); D = collections.defaultdict; END = '(end date)'; UNSURE = (0, 408, 500, 503, 599)
def load(d):
    R = dict(json.load(open(d + '/faults.json')), **json.load(open(d + '/final.json')), xs=[json.loads(l) for l in open(d + '/record.jsonl')], follow=[json.loads(l) for l in open(d + '/follow.jsonl')], fx={}); n = max(x['slot'] for x in R['xs'] if x['op'] == 'ticket') + 1
    for f in glob.glob(d + '/*.fx'): a = array.array('q'); a.frombytes(open(f, 'rb').read(16 * n)); R['fx'][os.path.basename(f)[:-3]] = a
    return R
def extends(m, n, old, new, path):
    """RFC 9162, section 2.1.4.2."""
    if m == n: return old == new
    h = lambda a, b: hashlib.sha256(b'\1' + a + b).digest(); path = ([old] if m & (m - 1) == 0 else []) + path; fn, sn = m - 1, n - 1
    while fn & 1: fn >>= 1; sn >>= 1
    fr = sr = path[0]
    for c in path[1:]:
        if fn & 1 or fn == sn:
            fr, sr = h(c, fr), h(c, sr)
            while fn and not fn & 1: fn >>= 1; sn >>= 1
        else: sr = h(sr, c)
        fn >>= 1; sn >>= 1
    return (fr, sr, sn) == (old, new, 0)
def check(R):
    bad, seen = D(list), collections.Counter(); mono = lambda u: u * 1000 - R['offset']; wall = lambda t: (t + R['offset']) // 1000; F = {r['id']: r for r in R['receipts']}; ids = sorted(F); T = {i: canon(r['target']) for i, r in F.items()}
    revokes = [i for i in ids if follow.ends(F[i])]; closer = {r['hold']['closes']: i for i, r in F.items() if r.get('hold', {}).get('closes')}; over = D(list); [over[KEY[T[i]]].append(i) for i in ids if follow.act(F[i]) == 'hold']  # Only the log itself holds here.
    def fail(p, x, *why): bad[p].append((*why, '@%.1f-%.1f' % ((x['s'] - R['t0']) / 1e9, (x['t'] - R['t0']) / 1e9), x['op'], x.get('via'), x.get('n')) if x else why)
    at = lambda t: round((t - R['t0']) / 1e9, 2); sent = [x for x in R['xs'] if 'sent' in x and x['op'] != 'hung']; xs = [x for x in R['xs'] if 'c' in x]; ok = D(list); answers = D(list)
    for x in xs:
        answers[x['n']].append(x)
        if x['c'] in (200, 202): ok[x['op']].append(x)
        elif x['c'] in (500, 599) or x['c'] in (400, 403, 405, 413) and x['op'] != 'grant' and not (x['c'] == 403 and x['op'] == 'receipt'): fail('unexpected error', x, x['c'], x['r'])
        if x.get('unanswered'): fail('CL-17 a line has no answer', x)
        if x['via'] == 'cli' and 'not json' in x['r']: fail('CL-2', x, x['r'])
    for n, v in answers.items(): seen['%s by %s' % (v[0]['op'], v[0]['via'] if v[0]['via'] in ('java', 'cli') else 'http')] += 1; seen['requests'] += 1; seen['requests that failed'] += all(x['c'] in UNSURE + (-1, 429) for x in v)
    for x in R['xs']: x['op'] == 'hung' and fail('CL-18 a future never completed', None, x['kind'], x['n'])
    fill = sorted((x['first'], x['last']) for x in R['xs'] if x['op'] == 'filler'); starts = [a for a, _ in fill]
    def filler(i): j = bisect_right(starts, i) - 1; return j >= 0 and i <= fill[j][1]
    if len(ids) + sum(b - a + 1 for a, b in fill) != R['position'] or len(ids) != len(R['receipts']): fail('LOG-1 ids', None, len(ids), len(fill), R['position'])
    for i, r in F.items(): r['state'] == 'complete' or fail('BR-13 never complete', None, i)
    # Requests to revoke, and their receipts.
    who = lambda x: x.get('who', 'admin'); ident = lambda x: (who(x), x['key']) if 'key' in x else x['n']; targets = lambda x: [canon(g) for g in x['q'].get('targets') or [x['q']]]; first_sent = {}; first_id, fresh, owner, send, batch_end, known_at, done = {}, D(set), {}, {}, {}, [], D(lambda: INF)
    known_at, through = follow.facts(R); done.update(through)
    for x in sent: first_sent[ident(x)] = min(first_sent.get(ident(x), INF), x['sent'])
    for x in ok['revoke'] + ok['batch'] + ok['file']:
        r = x['r']; ts = targets(x); me = ident(x)
        if x.get('misuse'): fail('LOG-8 a key served another case', x); continue
        mine = [int(l[5]) for l in r['rows'][:len(ts)]] if x['op'] == 'file' else list(range(i := r['receipt'][0] if 'receipt' in r else r['first'], r.get('last', i) + 1)); known_at.append((x['t'], mine[-1]))
        if first_id.setdefault(me, mine[0]) != mine[0]: fail('LOG-8 one key, two receipts', x, first_id[me], mine[0])
        if len(mine) != len(ts) or any(T.get(i) != t or F[i]['requester'] != who(x) or F[i].get('case') != x.get('case') for i, t in zip(mine, ts)): fail('LOG-1 LOG-9 not the receipt of its request', x, mine[0], ts[0], T.get(mine[0])); continue
        isnew = r.get('repeated') is False or ('receipt' in r and 'repeated' not in r and x['via'][0] == 'n')
        if isnew and (fresh[me].add(x['n']) or len(fresh[me]) > 1): fail('LOG-8 a repeat is not marked', x)
        for i in mine:
            if owner.setdefault(i, me) != me: fail('LOG-1 one id, two requests', x, i)
            send[i] = max(send.get(i, 0), x['s'] if isnew else first_sent[me])
            if x['op'] == 'batch': batch_end[i] = mine[-1]
        if 'ended' in r and x['op'] != 'file' and (r['ended'] != sum(F[i]['ended'] for i in mine) or [(m['index'], canon(m['target']), m['known']) for m in r['ended_nothing']] != [(j, T[i], F[i]['known']) for j, i in enumerate(mine) if not F[i]['ended']]): fail('LOG-10 the reply differs from the receipts', x, mine[0], r['ended'])
        if x['op'] == 'file':
            for i, l in zip(mine, r['rows']):
                done[i] = min(done[i], x['t'])
                if l[4] != 'granted_again' and l[4] != ('revoked' if F[i]['ended'] else 'not_granted_now' if F[i]['known'] else 'unknown'): fail('CL-11', x, l, F[i]['ended'])
            if r['ended'] != sum(F[i]['ended'] for i in mine): fail('CL-11 ended', x, r['ended'])
        if x['via'] == 'cli' and x['exit'] == 0 and not all(F[i]['ended'] for i in mine): fail('CL-3', x)
        if x['via'][0] == 'n' and not x.get('lines') and (x['c'] == 200) != bool(r['receipt'][1] if 'receipt' in r else r['complete']): fail('CL-13', x)
        if x['via'] in ('java', 'cli') and 'receipt' in r and not r['receipt'][1]: fail('CL-3 pending', x)
    open_ = D(list)
    for x in sent:
        if x['op'] in ('revoke', 'batch', 'file') and ident(x) not in first_id and not x.get('misuse') and (not answers[x['n']] or any(a['c'] in UNSURE + (401,) for a in answers[x['n']])):
            for t in targets(x): open_[t, who(x), x.get('case')].append(x['sent'])
    for i in ids:
        if i not in owner and F[i]['requester'] != END:
            if w := open_[T[i], F[i]['requester'], F[i].get('case')]: send[i] = min(w); w.remove(max(w)); seen['revokes that took effect unanswered'] += 1
            else: fail('LOG-8 LOG-16 CL-12 a receipt that no request explains', None, i, T[i], F[i]['requester'], F[i].get('case'))
    seen['receipts'] = len(ids); seen['bulk revokes beside them'] = len(fill) * FILLER; hashes = {}; pend = []
    def receipt(x, b):
        i = b[0]; known_at.append((x['t'], i)); seen['receipts compared'] += 1
        if filler(i): return
        if i not in F: return fail('LOG-1 a receipt has gone', x, i)
        if (i, b[1]) not in hashes: hashes[i, b[1]] = brief(F[i])[2] if b[1] else fixed(F[i])
        if hashes[i, b[1]] != b[2]: fail('RC-10 a receipt changed', x, i, b[1])
        if b[1]: done[i] = min(done[i], x['t'])
        else: pend.append((x, [i], 1))
    between = lambda a, b: ids[bisect_left(ids, a):bisect_right(ids, b)]; clean = lambda a, b: len(between(a, b)) == b - a + 1
    for op, v in ok.items():
        for x in v:
            r = x['r']
            if 'receipt' in r: receipt(x, r['receipt'])
            if op in ('search', 'history'): [receipt(x, b) for b in r['receipts']]
            if op in ('batch', 'completion', 'summary') and ('complete' in r or 'pending' in r):
                known_at.append((x['t'], r['last'])); rng = between(r['first'], r['last']); left = r['pending'] if op == 'summary' else int(not r['complete'])
                if not left:
                    for i in rng: done[i] = min(done[i], x['t'])
                elif clean(r['first'], r['last']): pend.append((x, rng, left))
    for n, bs in R['nodes'].items(): [receipt(dict(s=INF, t=INF, op='last', via=n), b) for b in bs]
    for x, rng, left in pend:
        if sum(done[i] >= x['s'] for i in rng) < left: fail('LOG-7 pending after complete', x, rng[0], at(done[rng[0]]))
    hist, same, byname, bycase = D(list), collections.Counter(), D(list), D(list)
    for i in revokes:
        t = T[i]; same[t] += 1; byname[t].append(i); bycase[F[i].get('case')].append(i)
        for k in COVER.get(t, ()): hist[k].append(i)
        if t in COVER and F[i]['epoch'] != (len(hist[KEY[t]]) if t[2] else same[t]): fail('LOG-6 epoch of a receipt', None, i, t, F[i]['epoch'])
    # Grants, and what was seen of single grants: (request, [(grant, epoch, live or None, end, ticket)]).
    asked, views, holding = D(list), [], {}; items = lambda x: x['q'].get('grants') or [x['q']]
    for x in sent:
        if x['op'] not in ('grant', 'grants'): continue
        a = (answers[x['n']] or [dict(c=0)])[0]; r = a.get('r'); v = []; retried = x['via'] in ('java', 'cli'); con = {c['index']: c['epoch'] for c in r['conflicts']} if a['c'] == 200 and x['op'] == 'grants' else {}; ends = {c['index']: c['ends'] for c in r.get('ends', [])} if a['c'] == 200 and x['op'] == 'grants' else {}
        for j, g in enumerate(items(x)):
            k, e = KEY[canon(g)], g.get('epoch', 0); o = dict(s=x['sent'], t=INF, ends=us(g.get('ends')), ext=us(g.get('extends')), how='maybe', x=a); now_in = con[j] if j in con else r.get('epoch') if a['c'] == 409 else e if a['c'] == 400 else None
            h = next((c['hold']['id'] for c in r['conflicts'] if c['index'] == j and 'hold' in c), None) if j in con else -1 if a['c'] == 409 and r.get('type', '').endswith(':held') else None
            if h and now_in in (e, None): holding[id(a), k] = h; v.append((k, e, None, None, None)); retried and asked[k, e].append(o)
            elif now_in is not None:
                v.append((k, now_in, None, None, None))
                if now_in == e and (not o['ends'] or mono(o['ends']) > a['t'] + 1e6): fail('LOG-12 LOG-15 a right grant was refused', a, k, e, r)
                if now_in == e: asked[k, e].append(dict(o, t=a['t'], how='past'))
                if retried and now_in >= e: asked[k, e].append(o)
            elif a['c'] == 200:
                got = us(ends.get(j) if x['op'] == 'grants' else r.get('ends')); v.append((k, e, True, None, r['tickets'][j] if x['op'] == 'grants' else r['ticket'])); asked[k, e].append(dict(o, t=a['t'], how='ok', got=None if x['via'] == 'cli' else got)); retried and (o['ends'] or o['ext']) and asked[k, e].append(o)
                if r.get('epoch', e) != e: fail('LOG-12 granted in another epoch', a)
            elif a['c'] in UNSURE or retried: asked[k, e].append(o)
        v and views.append((a, v))
    for x in ok['lookup'] + ok['lookups']: views.append((x, [(KEY[canon(g)], r['epoch'], 'ticket' in r, us(r.get('ends')), r.get('ticket')) for g, r in zip(items(x), x['r'].get('grants') or [x['r']], strict=True)]))
    for x in ok['lookup'] + ok['lookups']: holding.update(((id(x), KEY[canon(g)]), r.get('hold', {}).get('id', 0)) for g, r in zip(items(x), x['r'].get('grants') or [x['r']]) if 'hold' in r or over.get(KEY[canon(g)]))
    lists = [x for x in ok['list'] + ok['history'] + ok['search'] if 'grants' in x['r']]; made = {}
    for x in lists:
        views.append((x, [(KEY[canon(g['target'])], g['epoch'], g['live'], us(g.get('ends')), None) for g in x['r']['grants']]))
        for g in x['r']['grants']:
            if 'granted' in g and made.setdefault((canon(g['target']), g['epoch']), g['granted']) != g['granted']: fail('the time of a grant moved', x, g)
    live_by, tickets, spans, reads = D(lambda: INF), {}, [], D(list); nxt = lambda k, e: hist[k][e] if e < len(hist[k]) else INF
    for x, v in views:
        lo, hi = 0, INF
        for k, e, live, end, ticket in v:
            seen['states of grants'] += 1
            if e > len(hist[k]): fail('LOG-1 LOG-6 an epoch went back', x, k, e); continue
            lo, hi = max(lo, hist[k][e - 1] if e else 0), min(hi, nxt(k, e) - 1)
            if live: live_by[k, e] = min(live_by[k, e], x['t'])
            if live and end is not None: reads[k, e].append(dict(s=x['s'], t=x['t'], how='read', got=end))
            if ticket and (tickets.setdefault(ticket, (k, e)) != (k, e) or tickets.setdefault((k, e), ticket) != ticket): fail('LOG-12 tickets', x, k, e)
        spans.append((x, batch_end.get(lo, lo), hi)); x['span'] = lo, hi
    for x in ok['backup']: i = int(x['r']['directory'].rsplit('/at-', 1)[1].split('-')[0]); spans.append((x, i, i))
    for x in ok['status']: x['r'].get('leader') and spans.append((x, x['r']['position'], INF))
    for x in xs:
        if x['c'] == 404 and x['op'] in ('receipt', 'full', 'rollcall', 'completion', 'summary'): spans.append((x, 0, x['q'].get('id', x['q'].get('last')) - 1))
    tried = D(lambda: INF, {g: min(o['s'] for o in os_ if o['how'] != 'past') for g, os_ in asked.items() if any(o['how'] != 'past' for o in os_)}); sure = {g for g, t in live_by.items() if t < INF}; maybe = set(tried)
    for g in sure - maybe: fail('LOG-12 live, and never granted', None, g)
    for x, v in views:
        for k, e, live, *_ in v:
            if live is False and live_by.get((k, e), INF) < x['s'] and not (x['op'][:6] == 'lookup' and nxt(k, e) in F and any(0 < mono(o['ends']) < x['t'] for o in asked[k, e] if o['ends'])) or live and tried.get((k, e), 0) > x['t']: fail('LOG-7 liveness', x, k, e, live)
    # The last histories settle the grants whose outcome was unknown. The receipts' counts then test them.
    def told(x, g, floor, shift=0):
        k = KEY[canon(g['target'])]; h = hist[k][:g['epoch'] - shift]; said, perhaps = set(g['ended_by']), set(g['perhaps_ended_by']); seen['endings in histories'] += len(said); seen['"perhaps" in histories'] += len(perhaps)
        must, may = ({i for e, i in enumerate(h) if (k, e) in s and i > floor} for s in (sure, maybe))
        if not must <= said | perhaps or not said <= may or g['ended_by'] != sorted(said): fail('RC-17', x, k, 'missing', sorted(must - said - perhaps)[:5], 'extra', sorted(said - may)[:5])
        if perhaps and sum((k, e) in maybe and (k, e - 1) not in maybe for e in range(len(h) + 1)) + sum((k, e) in maybe and (k, e) not in sure for e in range(len(h) + 1)) <= 32: fail('RC-17 needless "perhaps"', x, k)
        return k, h, said, perhaps
    for p, b in R['histories'].items():
        if 'failed' in b: fail('RC-17 no answer', None, p, b); continue
        floor = b.get('omitted_through', 0); listed = set()
        for g in b['grants']:
            k, h, said, perhaps = told(None, g, floor); listed.add(k)
            if g['epoch'] != len(hist[k]) or (not g['live'] and (k, g['epoch']) in sure) or (g['live'] and (k, g['epoch']) not in maybe): fail('LOG-1 LOG-6 the last state', None, g['target'], g['epoch'], len(hist[k]), g['live'])
            for e, i in enumerate(h):
                if i in said: sure.add((k, e))
                elif i > floor and i not in perhaps and (k, e) not in sure: maybe.discard((k, e))
            sure.add((k, len(h))) if g['live'] else maybe.discard((k, len(h))); g['live'] and reads[k, len(h)].append(dict(s=R['stopped'], t=R['stopped'] + 1, how='read', got=us(g.get('ends'))))
        for k in set(range(6 * int(p), 6 * int(p) + 6)) - listed:
            for e in range(len(hist[k]) + 1): (k, e) in sure and fail('RC-17 a grant is not listed', None, k); maybe.discard((k, e))
    least, most, ever, ever_maybe, ever_by, enders = collections.Counter(), collections.Counter(), D(lambda: INF), D(lambda: INF), D(lambda: INF), (D(set), D(set))
    for k, e in maybe | sure:
        i = nxt(k, e); most[i] += 1; least[i] += (k, e) in sure; ever_maybe[k] = min(ever_maybe[k], i); enders[1][k].add(i); ever_by[k] = min(ever_by[k], live_by.get((k, e), INF))
        if (k, e) in sure: ever[k] = min(ever[k], i); enders[0][k].add(i)
    for i in revokes:
        ks = COVER.get(T[i], ()); r = F[i]
        if not least[i] <= r['ended'] <= most[i] or (r['requester'] == END and r['ended'] != 1): fail('LOG-10 ended', None, i, T[i], r['ended'], least[i], most[i])
        if not any(ever[k] <= i for k in ks) <= r['known'] <= any(ever_maybe[k] <= i for k in ks): fail('LOG-10 known', None, i, T[i])
    for x in lists:
        p, a, _ = canon(x['q']); got = [KEY[canon(g['target'])] for g in x['r']['grants']]; ks = COVER[p, a, ''] if (p, a, '') in COVER else []
        if len(set(got)) != len(got) or not {k for k in ks if ever_by[k] < x['s']} <= set(got) <= set(ks): fail('LOG-7 a listing', x)
    for x in ok['history']:
        r = x['r']; named = {i for g in r['grants'] for s in told(x, g, r.get('omitted_through', 0))[2:] for i in s}
        if [b[0] for b in r['receipts'] if b[0] not in F or follow.ends(F[b[0]])] != sorted(named) or r['never_granted'] != (not r['grants']): fail('RC-17 receipts', x)
    acc = {i: us(r['accepted']['latest']) for i, r in F.items()}; ofpatient, ofapp = D(list), D(list)
    for i in revokes: ofpatient[T[i][0]].append(i); ofapp[T[i][1]].append(i)
    def matching(q, after):
        """Yields (id, whether it must be there)."""
        p, a, s = canon(q); lo, hi = us(q.get('from')), us(q.get('until')) or INF
        pool = sorted(ofpatient[p] + ofpatient['']) if p else ofapp[a] if a else bycase[q['case']] if 'case' in q else revokes
        for j in range(bisect_right(pool, after), len(pool)):
            i = pool[j]; t = T[i]
            if not lo <= acc[i] < hi or q.get('case', F[i].get('case')) != F[i].get('case') or (a and t[1] not in (a, '')) or (s and t[2] not in (s, '')): continue
            if p and not a and not t[0]:
                if any(i in enders[1][k] for k in COVER[p, '', '']): yield i, any(i in enders[0][k] for k in COVER[p, '', ''])
                elif len(ofpatient[p]) > 9000 or any(len(enders[1][k]) > 32 and name(k)[1] == t[1] for k in COVER[p, '', '']): yield i, False
            else: yield i, True
    for x in ok['search']:
        q, r = x['q'], x['r']; got = [b[0] for b in r['receipts'] if not filler(b[0])]; upto = r.get('next', max(got + [0])); want = []; beyond = INF
        for i, must in matching(q, q.get('after', 0)):
            if i <= upto: want.append((i, must))
            elif must: beyond = i; break
        if got != sorted(set(got)) or not {i for i, m in want if m} <= set(got) <= {i for i, _ in want} or len(got) > q['limit'] or max(got + [0]) > upto: fail('RC-16', x, q, 'missing', [i for i, m in want if m and i not in got][:5], 'extra', sorted(set(got) - {i for i, _ in want})[:5])
        if 'next' not in r: lo = max(got + [x.get('span', [0])[0]]); spans.append((x, batch_end.get(lo, lo), beyond - 1))
        if 'unaffected_by' in r:
            ks = COVER[canon(q)]; wide = [i for i in got if not T[i][0]]
            if any(i in enders[0][k] for i in r['unaffected_by'] for k in ks) or (len(ofpatient[canon(q)[0]]) < 9000 and all(len(enders[1][k]) <= 32 for k in ks) and any(i not in r['unaffected_by'] and not any(i in enders[1][k] for k in ks) for i in wide)): fail('RC-16 unaffected_by', x, q, r['unaffected_by'])
    for x in ok['case']:
        r = x['r']; rs = [F[i] for i in bycase[x['q']['case']] if x['q']['after'] < i <= r['through']]; r['more'] or spans.append((x, r['through'], r['through']))
        if (r['revokes'], r['ended'], [m['id'] for m in r['ended_nothing']]) != (len(rs), sum(f['ended'] for f in rs), [f['id'] for f in rs if not f['ended']]) or r['pending'] > sum(done[f['id']] >= x['s'] for f in rs) or (rs and not r['pending'] and us(r['last_stale']) != max(us(f['last_stale']) for f in rs)): fail('CON-2', x, x['q'])
    for x in ok['summary']:
        r = x['r']; rs = [F[i] for i in between(r['first'], r['last'])]
        if clean(r['first'], r['last']) and all(map(follow.ends, rs)) and ((r['ended'], r['ended_nothing'], r['unknown'], r['most_components']) != (sum(f['ended'] for f in rs), [f['id'] for f in rs if not f['ended']], [f['id'] for f in rs if not f['known']], max(f['counts']['total'] for f in rs)) or (not r['pending'] and us(r['last_stale']) != max(us(f['last_stale']) for f in rs))): fail('summary', x, x['q'])
    for x in ok['bundle']:
        r = x['r']; want = [i for i, _ in matching(x['q'], 0) if i <= r['through']]; spans.append((x, r['through'], r['through']))
        if r['ids'] != want or r['summary']['ended'] != sum(F[i]['ended'] for i in want) or r['summary']['last_stale'] != max(F[i]['last_stale'] for i in want): fail('RC-13', x, x['q'], len(r['ids']), len(want))
    for x in xs:
        if x['op'] == 'bundle' and x['c'] == 404: spans.append((x, 0, next(matching(x['q'], 0), (INF,))[0] - 1))
    # Positions.
    known_at += [(x['t'], lo) for x, lo, _ in spans] + [(x['t'], x['last']) for x in R['xs'] if x['op'] == 'filler']; known_at.sort(); times = [t for t, _ in known_at]; floor = []; m = 0
    for _, i in known_at: m = max(m, i); floor.append(m)
    low = lambda s: floor[j - 1] if (j := bisect_left(times, s)) else 0; late = lambda i: times[j] if (j := bisect_left(floor, i)) < len(times) else INF; early = []; m = 0
    for i in ids:
        m = max(m, send.get(i, 0)); early.append(m)
        if send.get(i, 0) > late(i): fail('LOG-7 order of revokes', None, i)
    high = lambda t: ids[j] - 1 if (j := bisect_right(early, t)) < len(ids) else INF; earliest = dict(zip(ids, early))
    for x, lo, hi in spans:
        if lo > hi: fail('LOG-7 LOG-9 no position gives this answer', x, lo, hi)
        elif hi < low(x['s']): fail('LOG-7 an old answer', x, 'as of', hi, 'at most, after', low(x['s']))
        elif lo > high(x['t']): fail('LOG-7 an answer from the future', x, lo)
    for x, v in views:
        for k, *_ in v:
            if (h := holding.get((id(x), k))) is None: continue
            lo, hi = max(low(x['s']), x['span'][0]), min(high(x['t']), x['span'][1], ids[-1]); seen['holds in answers'] += bool(h); open_at = lambda p: [j for j in over[k] if j <= p < closer.get(j, INF)]
            if x['op'][:5] == 'grant' and x['via'] in ('java', 'cli'): lo = low(x['s']); hi = min(high(x['t']), ids[-1])
            any(h in open_at(p) if h > 0 else bool(open_at(p)) == (h < 0) for p in [lo] + [p for j in over[k] for p in (j, closer.get(j, INF)) if lo <= p <= hi]) or fail('HD-3 no position gives this hold', x, k, h, lo, hi)
    def live_between(ks, x):
        a = b = 0; lo, hi = low(x['s']), high(x['t'])
        for k in ks: e, f = bisect_right(hist[k], lo), bisect_right(hist[k], hi); a += e == f and live_by.get((k, e), INF) < x['s']; b += any((k, g) in maybe and tried[k, g] < x['t'] for g in range(e, f + 1))
        return a, b
    for x in ok['preview']:
        gone = set()
        for t, n in zip(targets(x), x['r']['counts'], strict=True):
            a, b = live_between(set(COVER[t]) - gone, x); gone.update(COVER[t]); a <= n <= b or fail('CL-6', x, t, n, a, b)
    for x in ok['revoke'] + ok['batch']:
        if x['r'].get('repeated'):
            said = {m['index']: m['grants'] for m in x['r']['live_again']}; seen['repeats'] += 1
            for j, t in enumerate(targets(x)[:50]): a, b = live_between(COVER[t], x); a <= said.get(j, 0) <= b or fail('LOG-8 live_again', x, t, said.get(j, 0), a, b)
        for m in x['r'].get('still_live', []):
            t = canon(m['target']); seen['still_live'] += 1
            if t not in COVER or m['grants'] > live_between(COVER[t], x)[1]: fail('CL-5', x, m)
    # Ends: some order of each epoch's requests must explain all that was seen of its end.
    def finals(ops):
        ops = sorted(ops, key=lambda o: o['s']); out, been, todo = set(), set(), [(0, None)]; need = sum(1 << j for j, o in enumerate(ops) if o['how'] != 'maybe')
        while todo and len(been) < 60000:
            mask, cur = st = todo.pop()
            if st in been: continue
            been.add(st); mask & need == need and out.add(cur); limit = min([o['t'] for j, o in enumerate(ops) if not mask >> j & 1] + [INF])
            for j, o in enumerate(ops):
                if o['s'] > limit: break
                if mask >> j & 1: continue
                if o['how'] == 'maybe' and o['t'] < INF: todo.append((mask | 1 << j, cur))
                want, new = o.get('ends'), set(); lo, hi = cur if isinstance(cur, tuple) else (cur, cur)
                if o['how'] == 'read': new = {cur}
                else:
                    named = cur and o['ext'] and lo <= o['ext'] <= hi
                    if o['how'] != 'past':
                        if cur is None or (want and (not cur or want < hi)) or named: new.add(want)
                        if cur is not None and (not want or (cur and want >= lo)) and not (named and lo > wall(o['t']) + 1000): new.add(cur)
                    if o['how'] != 'ok' and want:
                        if cur != 0: new.add(cur)
                        if cur is not None: new.add((want, wall(o['t']) + 1000 if o['t'] < INF else INF))
                for v in new:
                    if o.get('got') is not None:
                        if v is None or not (v[0] <= o['got'] <= v[1] if isinstance(v, tuple) else v == o['got']): continue
                        v = o['got']
                    todo.append((mask | 1 << j, v))
        return None if todo else out
    deadline = {}
    for (k, e), os_ in asked.items():
        i = nxt(k, e); byend = i in F and F[i]['requester'] == END
        if not any(o['ends'] for o in os_):
            if byend or any(o.get('got') for o in os_ + reads[k, e]): fail('LOG-13 an end that nobody gave', None, k, e, i)
            continue
        out = finals(os_ + reads[k, e][:12] + reads[k, e][12:][-12:]); seen['epochs with ends'] += 1; seen['revokes at an end'] += byend
        if out is None: seen['epochs with ends, too tangled to check'] += 1; continue
        show = lambda: [(o['how'], at(o['s']), at(min(o['t'], 1e18)), *[o.get(f) and at(mono(o[f])) for f in ('ends', 'ext', 'got')]) for o in os_ + reads[k, e]]; out = [v if isinstance(v, tuple) else (v, v) for v in out]
        if out and finals([dict(o, t=o['x']['t']) if o['how'] == 'maybe' and o['x']['c'] not in UNSURE else o for o in os_] + reads[k, e][:12] + reads[k, e][12:][-12:]) == set(): fail('LOG-7 LOG-15 a call acted again after it had returned', None, k, e, show())
        if not out: fail('LOG-15', None, k, e, show())
        elif byend and not any(a and mono(a) <= late(i) and a <= acc[i] and a <= us(F[i]['requested']['latest']) and b >= us(F[i]['requested']['earliest']) for a, b in out): fail('LOG-13 early', None, k, e, i, at(mono(acc[i])), show())
        elif i == INF and all(a and mono(a) < R['stopped'] - 3e9 for a, _ in out): fail('LOG-13 never', None, k, e, show())
        elif all(a and b < INF for a, b in out) and all(o['t'] < INF or any(p['t'] < INF and p['s'] == o['s'] for p in os_) for o in os_): deadline[k, e] = max([mono(b) for _, b in out] + [o['t'] for o in os_ if o['t'] < INF and o['ends']])
    # Receipts' times and lists.
    reg = {int(v): r.get('components', []) for v, r in R['registry'].items()}; names = {v: {c['name']: c for c in cs} for v, cs in reg.items()}; last_effect = {w: max(a[2::2]) for w, a in R['fx'].items()}; version = 0; slow = []
    for i in ids:
        r = F[i]; n = r['counts']; v = r['registry_version']
        if r['state'] != 'complete': continue
        (q0, q1), (a0, a1), (c0, c1) = ([mono(us(r[m][e])) for e in ('earliest', 'latest')] for m in ('requested', 'accepted', 'completed')); seen['receipts with times over 1 s wide'] += a1 - a0 > 1e9; seen['receipts with a silent host'] += bool(r['expired_hosts'])
        if min(a1, c1) < earliest[i] - 1e6 or (r['requester'] != END and q1 < send.get(i, 0) - 1e6) or max(q0, a0) > late(i) + 1e6 or c0 > done[i] + 1e6: fail('RC-3', None, i, 'sent', at(earliest[i]), 'known', at(late(i)), 'done', at(min(done[i], 1e18)), [at(t) for t in (q0, q1, a0, a1, c0, c1)])
        if mono(us(r['last_stale'])) != min(c1, a1 + r['bound_millis'] * 10**6): fail('RC-2 formula', None, i)
        if n['pending'] or n['total'] != len(reg[v]) or n['total'] != n['fenced'] + n['acknowledged'] or v < version or n['fenced'] - n.get('blocked', 0) != len(r['fenced']) + sum(h['components'] for h in r['expired_hosts']): fail('BR-13 RC-4 counts', None, i, n, len(reg[v]))
        if r.get('absent') != R['registry'][str(v)].get('absent'): fail('RC-9', None, i)
        for c in r['fenced']:
            if c['cause'] in ('exited', 'released') and last_effect.get(c['name'], 0) > c1 + 1e6 and 'planted' not in c['name']: fail('RC-4 works on after it was called ' + c['cause'], None, i, c['name'], at(c1), at(last_effect[c['name']]))
        version = v; c0 - a1 > 4.89e9 and slow.append((i, a1, c0))
    for x in ok['full']:
        i = x['q']['id']; cs = x['r']['components']
        if i in F and [{k: v for k, v in c.items() if k not in ('outcome', 'cause')} for c in cs] != reg[F[i]['registry_version']] or (x['r']['receipt'][1] and any(c['outcome'] == 'pending' for c in cs)): fail('RC-4 full', x, i)
    for x in ok['registry']: str(x['q']['version']) in R['registry'] and x['r'] != R['registry'][str(x['q']['version'])] and fail('RC-4 a registry version changed', x)
    brisk = sorted((x['s'], x['t']) for x in ok['revoke'] + ok['grant'] if x['t'] - x['s'] < 3e8)  # The log works while it answers quickly every second.
    for i, a, b in slow:
        ts = [late(i)] + [s for s, t in brisk[bisect_left(brisk, (late(i),)):bisect_left(brisk, (b,))]] + [b]; seen['receipts open for over 4.89 s'] += 1
        if b - late(i) > 5.3e9 and all(v - u < 1e9 for u, v in zip(ts, ts[1:])): fail('RC-5', None, i, at(late(i)), at(b))
    calls = [c['statement'] for c in R['rollcalls'] if 'statement' in c or fail('RC-8 none', None, c)]; firsts = [c['first'] for c in calls]; seen['roll calls'] = len(calls)
    for a, b in zip(calls, calls[1:]): a['last'] < b['first'] or fail('RC-8 overlap', None, a['last'])
    for x in ok['rollcall']:
        i = x['q']['id']
        if i in F and x['r']['statement'] != calls[bisect_right(firsts, i) - 1]: fail('RC-8 two differ', x, i)
    for w, a, b in R['frozen']:
        for c in calls:
            i = c['last']
            if i in F and earliest[i] > a + 1e8 and mono(us(c['at']['latest'])) < b and (me := names[F[i]['registry_version']].get(w)):
                seen['roll calls of frozen components'] += 1
                if me['table'] not in c['silent_tables'] and me['number'] not in [s['component'] for s in c['silent']]: fail('RC-8 frozen, and confirmed', None, i, w)
    # Effects. Every later revoke of a grant speaks for its older epochs too.
    soonest, stalest = {}, {}; worst = 0
    for k, h in hist.items():
        a = b = (INF, 0)
        for e in range(len(h) - 1, -1, -1): a = soonest[k, e] = min(a, (done[h[e]], h[e])); b = stalest[k, e] = min(b, (mono(us(F[h[e]]['last_stale'])), h[e]))
    for x in R['xs']:
        if x['op'] != 'ticket': continue
        k, e = x['k'], x['e']; i = nxt(k, e)
        for w, a in R['fx'].items():
            landed, refused = a[2 * x['slot']], a[2 * x['slot'] + 1]
            if refused and (i == INF or refused < (earliest[i] if F[i]['requester'] != END else mono(us(F[i]['requested']['earliest'])))): fail('DL-3', None, w, k, e, i, at(refused))
            if landed > deadline.get((k, e), INF) + 4.5e9 and not R['clocks']: fail('LOG-13 work went on', None, w, k, e, at(deadline[k, e]), at(landed))
            for h in over.get(k, ()): min(done[h], late(h) + 4e9) < landed < earliest.get(closer.get(h), INF) and fail('HD-1 an effect in a hold', None, w, k, h, at(landed))
            if not landed or i == INF: continue
            r = F[i]; me = names[r['registry_version']].get(w); work = [o for o in r.get('open_work', []) if o['component']['name'] == w]
            if landed > late(i): seen['effects after acceptance'] += 1; worst = max(worst, landed - late(i)); me or fail('RC-4 a working component is missing', None, w, i, at(late(i)), at(landed))
            if landed > late(i) + 4e9: fail('DL-1', None, w, i, at(late(i)), at(landed))
            if landed > soonest[k, e][0]: fail('RC-1', None, w, i, soonest[k, e][1], at(soonest[k, e][0]), at(landed))
            if landed > stalest[k, e][0] + 2e5: fail('RC-2', None, w, i, stalest[k, e][1], at(stalest[k, e][0]), at(landed))
            if work and landed > max(mono(us(o['stopped_by'])) for o in work) + 2e5: fail('RC-7 work after stopped_by', None, w, i, at(mono(us(work[0]['stopped_by']))), at(landed))
            seen['open work, named'] += bool(work)
            if me and not work and landed > late(i) + 5e7 and me['host'] not in [h['host'] for h in r['expired_hosts']] and 'planted' not in w:
                j = next((j for j in between(i + 1, i + 300) if done[j] < landed and not F[j]['expired_hosts'] and F[j]['registry_version'] == r['registry_version']), None)
                j and fail('RC-7 open work is not named', None, w, i, 'accepted', at(late(i)), 'landed', at(landed), 'done', at(min(done[i], 1e18)), 'later receipt', j, at(done[j]))
    seen['effects'] = sum(a[0] for a in R['fx'].values()); seen['latest effect after acceptance, ms'] = int(worst / 1e6)
    R['follow'] and follow.check(R, types.SimpleNamespace(F=F, T=T, cover=lambda t: COVER.get(t, []), name=name, n=K, hist=hist, sure=sure, maybe=maybe | sure, live_by=live_by, tried=tried, low=low, high=high, late=late, earliest=lambda i: earliest[i], ends=lambda g, i: [o['ends'] for o in asked.get(g, ()) if o['ends']], endless=lambda g: True), bad, seen)
    # Proofs, records of consents, withdrawals and the restored backup.
    b64 = base64.b64decode; _, size, root = R['checkpoint']
    for x in ok['checkpoint']:
        r = x['r']; p = R['consistency'][r['size']]
        if 'path' not in p or r['signers'] < R['quorum'] or not extends(int(r['size']), int(size), b64(r['root']), b64(root), [b64(h) for h in p['path']]): fail('RC-14', x, r)
    for n, code, said in R['verify']: seen['proofs verified offline'] += n; code and fail('RC-11 RC-13 a true proof fails', None, said)
    rev, facts = {}, D(list)
    for x in ok['cwrite']:
        g = x['q']['records'][0]
        if x['r']['written'][0]: facts[g['key']].append((x['t'], g['revision'] + 1)); rev.setdefault((g['key'], g['revision'] + 1), g['value']) == g['value'] or fail('two writes of one revision', x)
    for x in ok['cread']: g = x['r']['records'][0]; facts[g['key']].append((x['t'], g['revision']))
    for x in ok['cread']:
        g = x['r']['records'][0]
        if rev.setdefault((g['key'], g['revision']), g['value']) != g['value'] or g['revision'] < max([v for t, v in facts[g['key']] if t < x['s']] + [0]): fail('LOG-7 a record of a consent', x, g)
    barred = {}
    for x in ok['withdraw']: barred.setdefault(x['q']['name'], x['t'])
    if len(R['withdrawn']['withdrawn']) < len(barred): fail('SEC-6 a withdrawal has gone', None)
    for x in xs:
        if x['s'] > barred.get(who(x), INF): seen['requests after a withdrawal'] += 1; x['c'] in (401, 0, -1, 429, 503) or fail('SEC-6', x, x['c'])
        elif x['c'] == 401 and not any(w['op'] == 'withdraw' and w['q']['name'] == who(x) and w['s'] < x['t'] for w in xs): fail('a good token was refused', x, x['r'])
    for i in ids: send.get(i, 0) > barred.get(F[i]['requester'], INF) and fail('SEC-6 a revoke took effect', None, i)
    kept = [x for x in R['xs'] if x['op'] == 'kept']
    if (X := R.get('restored')) and kept:
        if 'receipts' not in X: fail('OP-7 no restore', None, X)
        else:
            got = X['receipts']; top = got[-1][0]; seen['receipts after a restore'] = len(got)
            if [b[0] for b in got] != between(0, top) or (between(0, low(kept[-1]['s'])) or [0])[-1] > top: fail('OP-9 receipts are missing', None, top, low(kept[-1]['s']))
            for b in got: b[0] in F and b != brief(F[b[0]]) and fail('OP-9 a receipt changed', None, b[0], top)
            if X['token'] != 401 or X['next'] <= R['position']: fail('OP-8', None, X['token'], X['next'])
            for p, b in X['histories'].items():
                for g in b['grants']:
                    k, h, *_ = told(None, g, b.get('omitted_through', 0), 10**7); e = bisect_right(hist[k], top)
                    if g['live'] or g['epoch'] != 10**7 + e or (g['ended_by_restores'] and (k, e) not in maybe) or (not g['ended_by_restores'] and live_by.get((k, e), INF) < kept[-1]['s']): fail('OP-8 a grant', None, g['target'], g['epoch'], e, g['ended_by_restores'])
    for t in R['trouble']: fail('LOG-2 LOG-4 ' + t, None)
    R['counts'] = collections.Counter(f.strip() or rest[0] for _, f, *rest in R['faults'] if (f.strip() and f[0] != ' ') or (not f.strip() and 'ended with' not in rest))
    return bad, seen
def plant(R):
    X, Fs = R['xs'], R['receipts']; find = lambda f: next(j for j in [*range(len(X) // 2, len(X)), *range(len(X) // 2)] if X[j].get('c') == 200 and f(X[j])); m = len(Fs) // 2
    def answer(f, change): j = find(f); x = copy.deepcopy(X[j]); change(x); return dict(xs=X[:j] + [x] + X[j + 1:])
    def late(f): x = X[find(f)]; return dict(xs=X + [dict(x, n=-1, s=R['stopped'] - 2, t=R['stopped'] - 1)])
    last = lambda **kw: dict(receipts=Fs[:m] + [dict(Fs[m], **kw)] + Fs[m + 1:]); w = next(iter(R['fx'])); fx = array.array('q', R['fx'][w]); fx[2::2] = array.array('q', [t and t + 5 * 10**9 for t in fx[2::2]])
    return follow.plant(R, check, follow.plants(R) + [('HD-3', lambda: answer(lambda x: x['op'] == 'lookup', lambda x: x['r'].update(hold=dict(id=1)))), ('LOG-1', lambda: last(target=dict(patient='other'))), ('LOG-6', lambda: last(epoch=Fs[m]['epoch'] + 1)), ('LOG-10', lambda: last(ended=Fs[m]['ended'] + 1)), ('RC-10', lambda: answer(lambda x: x['op'] == 'receipt', lambda x: x['r']['receipt'].__setitem__(2, 'x'))),
            ('LOG-7 an old', lambda: late(lambda x: x['op'] == 'lookups')), ('LOG-7 pending', lambda: late(lambda x: x['op'] == 'receipt' and not x['r']['receipt'][1])), ('RC-16', lambda: answer(lambda x: x['op'] == 'search' and len(x['r']['receipts']) > 2 and 'app' in x['q'], lambda x: x['r']['receipts'].pop(1))),
            ('RC-17', lambda: answer(lambda x: x['op'] == 'history' and x['r']['grants'] and x['r']['grants'][0]['ended_by'], lambda x: x['r']['grants'][0]['ended_by'].pop())), ('LOG-8', lambda: answer(lambda x: x['op'] == 'revoke' and x['r'].get('repeated') and 'first' in x['r'], lambda x: x['r'].update(first=1, last=1))),
            ('LOG-15', lambda: answer(lambda x: x['op'] == 'grant' and 'ends' in x['r'] and x['via'][0] == 'n', lambda x: x['r'].update(ends=iso(us(x['r']['ends']) + 10**8)))), ('RC-14', lambda: answer(lambda x: x['op'] == 'checkpoint', lambda x: x['r'].update(root=R['checkpoint'][2]))),
            ('RC-13', lambda: answer(lambda x: x['op'] == 'bundle', lambda x: x['r']['ids'].pop())), ('SEC-6', lambda: late(lambda x: x.get('who', '').startswith('victim') and x['op'] == 'lookup')), ('DL-1', lambda: dict(fx=dict(R['fx'], **{w: fx})))])
if __name__ == '__main__':
    R = load(sys.argv[1])
    if 'plant' in sys.argv: sys.exit(plant(R))
    bad, seen = check(R); print(dict(sorted(seen.items()))); print('faults', sum(R['counts'].values()), dict(R['counts'])); json.dump([seen, R['counts']], open(sys.argv[1] + '/counts.json', 'w'))
    for k, v in bad.items(): print('VIOLATION', k, len(v), str(v[:5])[:1500])
    print('violations:', sum(map(len, bad.values()))); sys.exit(bool(bad))
