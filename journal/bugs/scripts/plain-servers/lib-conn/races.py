"""Sends two or three writes of one patient's Consents at once to HAPI's own provider, with no fault, and compares the grant with what is stored."""
import collections, random
from plain import *
up(False); build(); ready(); STORE = sys.argv[2]; serve(0, STORE); N = collections.Counter(); found = []; end = time.time() + int(sys.argv[1])
def read(id):
    c = http.client.HTTPConnection('127.0.0.1', BASE + 12); c.request('GET', '/Consent/' + id, headers={'Accept': 'application/fhir+json'}); r = c.getresponse(); j = json.loads(r.read()); return j if r.status == 200 else None
def work():
    while time.time() < end:
        p, d = fresh('p'), at(-DAY); assert put(0, consent(p + 'a', p, d))[0] == 201; first = ticket(p); time.sleep(.05)
        ops = dict(withdraw=lambda: put(0, consent(p + 'a', p, d, status='inactive')), delete=lambda: fhir(0, 'DELETE', p + 'a'), again=lambda: put(0, consent(p + 'a', p, d)),
                   redate=lambda: put(0, consent(p + 'a', p, at())), shorten=lambda: put(0, consent(p + 'a', p, d, end='2035-06-01T00:00:00Z')), other=lambda: put(0, consent(p + 'b', p, at())),
                   deny=lambda: put(0, consent(p + 'n', p, at(), type='deny', types=None)))
        pick = random.sample(list(ops), random.choice([2, 2, 3]))
        got = [w() for w in [beside(lambda o=o: (time.sleep(random.choice([0, 0, random.random() * .1])), ops[o]())[1]) for o in pick]]
        def judge():
            no = read(p + 'n'); since = no['dateTime'] if no else ''; l = look(p); t = l.get('ticket')
            want = max([c['provision'].get('period', {}).get('end', '9999')[:4] for c in (read(p + 'a'), read(p + 'b')) if c and c['status'] == 'active' and c['dateTime'] > since], default=None)
            why = 'held' if l.get('hold') else 'LEAK' if t and not want else 'not granted' if want and not t else 'wrong end' if want and (l.get('ends') or '9999')[:4] != want else None
            return why and (why, want, l, [(c or {}).get('status') and (c['status'], c['dateTime'][14:]) for c in map(read, (p + 'a', p + 'b', p + 'n'))])
        N['rounds'] += 1
        if judge(): found.append((judge, pick, got))
[w() for w in [beside(work) for _ in range(int(sys.argv[3]))]]; time.sleep(8)
for judge, pick, got in found:
    if j := judge():
        key = (j[0], *sorted(pick)); N[key] += 1
        if N[key] == 1: print(j, list(zip(pick, got)))
print(N)
