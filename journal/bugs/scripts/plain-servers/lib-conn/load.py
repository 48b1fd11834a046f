"""Two plain HAPI servers, a polling receiver, a gateway, and a Go writer under load while log nodes and connectors are killed and paused.
Arguments: seconds and a seed. It judges by its own record."""
import base64, collections, http.server, random
from plain import *
SECS, rnd = int(sys.argv[1]), random.Random(sys.argv[2]); N = collections.Counter(); BAD = []; going = True; HOST = {'Host': 'fhir.example'}
def bad(*a): BAD.append(a); len(BAD) < 25 and print('BAD', *a, flush=True)
up(False); build(); os.mkdir(WORK + '/go'); shutil.copy(HERE + '/worker.go', WORK + '/go/main.go')
write('go/go.mod', 'module worker\ngo 1.19\nrequire fenceline.io/go v0.0.0\nreplace fenceline.io/go => %s/clients/go\n' % ROOT)
run('go', 'build', '-o', '../worker', '.', cwd=WORK + '/go', env={**os.environ, 'GOPROXY': 'off', 'CGO_ENABLED': '0'}); ready()
serve(0, wait=False); serve(1, wait=False)
assert cli('credential', 'issue', 'h1', '--shared', WORK + '/run')[0] == 0; spawn('agent', BIN, 'agent', '--config', DIR + '/hosts/h1/agent.json')
run(*'openssl req -x509 -newkey rsa:2048 -nodes -keyout s.key -out s.pem -days 2 -subj /CN=mock -addext subjectAltName=IP:127.0.0.1'.split(), cwd=WORK, stderr=subprocess.DEVNULL)
write('signals.json', json.dumps(dict(version=1, issuer='https://127.0.0.1:%d' % (BASE + 20), listen='127.0.0.1:%d' % (BASE + 20), certificate='s.pem', key='s.key', state='sig', receivers=[dict(name=a, app=a, audience=a) for a in ('lab', 'diary')])))
def signals(): spawn('signals', BIN, 'signals', 'signals.json', '--dir', DIR, FENCELINE_JAVA_OPTS='-Xmx200m')
signals(); b64 = lambda d: base64.urlsafe_b64encode(d).rstrip(b'=').decode()
KEYS = json.dumps({'keys': [dict(kty='RSA', kid='k', e='AQAB', n=b64(bytes.fromhex(run('openssl', 'rsa', '-in', WORK + '/s.key', '-noout', '-modulus').split('=')[1])))]}).encode()
class H(http.server.BaseHTTPRequestHandler):
    protocol_version = 'HTTP/1.1'
    def do_GET(h): h.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s' % (len(KEYS), KEYS))
    def log_message(*_): pass
beside(http.server.ThreadingHTTPServer(('127.0.0.1', BASE + 21), H).serve_forever); ISS = 'http://127.0.0.1:%d' % (BASE + 21)
def bearer(t):
    text = b64(b'{"alg":"RS256","kid":"k"}') + '.' + b64(json.dumps(dict(iss=ISS, aud='f', exp=int(time.time()) + 3600, fenceline_tickets={'s': t})).encode())
    return 'Bearer %s.%s' % (text, b64(subprocess.check_output(['openssl', 'dgst', '-sha256', '-sign', WORK + '/s.key'], input=text.encode())))
def sidecar(): spawn('sidecar', BIN, 'sidecar', '--host-dir', WORK + '/run', '--name', 's', '--owner', 't', '--api-port', BASE + 22, '--port', BASE + 23, '--service-port', BASE + 21, '--issuer', ISS, '--audience', 'f', '--jwks', ISS + '/keys')
sidecar(); G = [dict(patient='g%d' % i, app='lab', scope='labs') for i in range(300)]; T = must('/v1/grants/batch', {'grants': G})['tickets']; B = list(map(bearer, T))
serving(0); serving(1); [fhir(n, 'GET', 'x', **HOST) for n in (0, 1)]; assert until(lambda: 'holds a lease' in log('sidecar'), 60), log('sidecar')
def go():
    running['go'] = p = subprocess.Popen([WORK + '/worker', str(BASE + 22), WORK + '/out'], stdin=subprocess.PIPE, stdout=open(WORK + '/go.out', 'a'), text=True, start_new_session=True)
    print('loop 3', *T, file=p.stdin, flush=True)
go(); asked, done, calls = {}, {}, []
def revoker():
    for i in rnd.sample(range(300), 250):
        if not going: return
        asked[i] = time.time(); key = {'Idempotency-Key': 'k%d' % i}
        while api(rnd.choice(NODES), '/v1/revokes?wait=5s', G[i], timeout=7, headers=key)[0] != 200: time.sleep(.1)
        done[i] = (time.time(), os.path.getsize(WORK + '/out')); time.sleep(SECS / 400)
def reader():
    while going:
        i = rnd.randrange(300); t = time.time()
        c = http.client.HTTPConnection('127.0.0.1', BASE + 23, timeout=20)
        try: c.request('GET', '/x', headers={'Authorization': B[i]}); r = c.getresponse(); r.read(); st = r.status
        except (OSError, http.client.HTTPException): st = 0
        c.close(); N['gateway', st] += 1
        if st == 200 and i in done and done[i][0] < t: bad('gateway served', i)
        if st == 401 and i not in asked: bad('gateway refused a valid token', i)
        time.sleep(.02)
told, acked = collections.defaultdict(set), collections.defaultdict(set)
def poller(app):
    ack, errs = [], {}; tls = ssl.create_default_context(cafile=WORK + '/s.pem'); r = random.Random(app)
    while True:
        try:
            c = http.client.HTTPSConnection('127.0.0.1', BASE + 20, context=tls, timeout=30)
            c.request('POST', '/poll', json.dumps(dict(ack=ack, setErrs=errs, maxEvents=r.choice([1, 5, 100]), returnImmediately=r.random() < .3)), {'Authorization': 'Bearer ' + open(WORK + '/sig/%s.token' % app).read().strip()})
            sets = json.loads(c.getresponse().read()).get('sets', {}); c.close(); ack, errs = [], {}
        except (OSError, http.client.HTTPException): time.sleep(.2); continue
        for jti, token in sets.items():
            x = r.random() if going else 1; e = json.loads(base64.urlsafe_b64decode(token.split('.')[1] + '==')); (d,) = e['events'].values()
            if e['sub_id']['application']['id'] != app: bad('another app', e)
            if x < .02: errs[jti] = {'err': 'invalid_key'}
            elif x > .15:
                ack.append(jti); told[app].add(d['receipt']); N['signals'] += 1
                if 'closes' in d and d['closes'] not in told[app]: bad('close before its hold', d)
        time.sleep(.02)
P = []
def stored(id):
    try: return json.load(open('%s/consents/%s' % (WORK, id)))
    except FileNotFoundError: return None
def gives(p):
    """None if nothing gives the grant, and otherwise its end."""
    no = stored(p + 'n'); since = no['dateTime'] if no and no['status'] == 'active' else ''
    return max([c['provision'].get('period', {}).get('end', '9999')[:4] for c in (stored(p + 'a'), stored(p + 'b')) if c and c['status'] == 'active' and c['dateTime'] > since], default=None)
def judge(h, l):
    want = gives(h['p']); t = None if l.get('hold') else l.get('ticket')
    if t and not want: return 'LIVE without a Consent'
    if t and t in h['dead']: return 'an ENDED ticket works'
    if want and h['ticket'] and l.get('ticket') != h['ticket']: return 'a valid ticket was LOST'
    if l.get('hold'): return 'held'
    if want and not t: return 'not granted'
    if want and (l.get('ends') or '9999')[:4] != want: return 'wrong end'
def consenter(seed):
    r = random.Random(seed)
    while going:
        p = fresh('p'); h = dict(p=p, dead=set(), ticket=None, ops=[], sure=True); P.append(h)
        for _ in range(r.randint(2, 8)):
            id = p + r.choice('aabn'); old = stored(id); n = r.randrange(2); hd = dict(HOST, Order=r.choice(['after', 'between']), Store=r.choice(['ok'] * 7 + ['fail', 'fail-after', 'slow:300', 'slow-after:300']))
            op = r.choice(['new', 'withdraw', 'delete', 'again']) if old else 'new'; time.sleep(.03)
            if op == 'delete': a = fhir(n, 'DELETE', id, **hd)
            elif op == 'new': a = put(n, consent(id, p, at(), type='deny', types=None) if id[-1] == 'n' else consent(id, p, at(), end=r.choice([None, '2035-06-01T00:00:00Z', '2040-06-01T00:00:00Z'])), **hd)
            else: a = put(n, dict(old, status='inactive') if op == 'withdraw' else old, **hd)
            N['hapi', a[0]] += 1; l = look(p); h['ops'].append((id[-1], op, n, hd['Store'], hd['Order'], a[0], a[1][:70], 'changed' * (stored(id) != old), gives(p), l['epoch'], bool(l.get('ticket')), bool(l.get('hold')), str(l.get('ends'))[:4], at()[14:]))
            if not gives(p): h['dead'] |= {h['ticket']} - {None}; h['ticket'] = None
            if a[0] in (0, 503): h['sure'] = False
            if h['sure'] and (why := judge(h, l)): bad(why, p, h['ops']); h['told'] = 1; break
            if gives(p) and not h['ticket'] and not l.get('hold') and l.get('ticket') not in h['dead'] and h['sure']: h['ticket'] = l.get('ticket')
            if a[0] == 0: time.sleep(.5)
W = [beside(revoker), beside(reader)] + [beside(lambda i=i: consenter(sys.argv[2] + str(i))) for i in range(6)]; [beside(lambda a=a: poller(a)) for a in ('lab', 'diary')]
end = time.time() + SECS; print('load begins', flush=True)
def pause(names, secs):
    for s in signal.SIGSTOP, signal.SIGCONT:
        for n in names: running[n].poll() is None and os.killpg(running[n].pid, s)
        if s == signal.SIGSTOP: time.sleep(secs)
while time.time() < end:
    time.sleep(rnd.uniform(2, 5)); lead = next((n for n in NODES if api(n, '/readyz', timeout=1)[1].get('leads')), 'n1')
    f = rnd.choice(['kill leader', 'kill leader', 'pause leader', 'pause two', 'kill hapi', 'kill hapi', 'kill signals', 'pause go', 'pause sidecar']); N['fault', f] += 1
    if f == 'kill leader': running[lead].kill(); running[lead].wait(); start(lead); ready()
    if f == 'pause leader': pause([lead], 3)
    if f == 'pause two': pause(NODES[:2], 6)
    if f == 'kill hapi': n = rnd.randrange(2); kill('hapi%d' % n); serve(n); fhir(n, 'GET', 'x', **HOST)
    if f == 'kill signals': kill('signals'); signals()
    if f.split()[1] in ('go', 'sidecar'): pause([f.split()[1]], 5); time.sleep(.3)
    if running['sidecar'].poll() is not None: N['sidecar died', f] += 1; sidecar()
    if running['go'].poll() is not None: N['go died', f] += 1; go()
going = False; [w() for w in W]; kill('go'); print('load ends', flush=True)
def left(): return [(why, h) for h in P if not h.get('told') and (why := judge(h, look(h['p'])))]
until(lambda: not left(), 50, 5)
for why, h in left(): bad('at the end:', why, h['p'], look(h['p']), h['ops'])
written, at_ = {}, 0
for line in open(WORK + '/out'):
    id, i = line.split(); written[id] = 1
    if int(i) in done and at_ >= done[int(i)][1]: bad('written after its receipt', line)
    at_ += len(line)
for w in map(str.split, open(WORK + '/go.out')):
    N['go', w[2]] += 1
    if (w[2] == 'ok') != (w[0] in written) or w[2] == 'revoked' and asked.get(int(w[1]), 1e18) > float(w[4]): bad('go', w)
for app in told:
    want, after = set(), None
    while True:
        page = must('/v1/watch', dict(app=app, **({'after': after} if after else {}))); want |= {e['receipt'] for e in page['events']}; after = page['cursor']
        if not page['more']: break
    if not until(lambda: want <= told[app], 40): bad('never told', app, len(want - told[app]))
    N['events', app] = len(want)
print(sorted(N.items(), key=str), len(P), 'patients', len(done), 'revokes'); verdict(BAD, '%d violations' % len(BAD))
