#!/usr/bin/env python3
"""RV-1, OP-9: under a load of revokes, two nodes are lost while the third, a follower, is taking one of its own periodic snapshots. It is stopped a second later. The log is recovered from that survivor
(RESTORE=1: restored), and must then accept a revoke and prove it. Control: the snapshot is over a second before the loss."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from cluster import *

c = Cluster().up(); c.host('h1'); c.await_lease('h1'); c.grant('ann'); c.grant('bob')
for b in range(int(os.environ.get('BATCHES', 15))): c.must('/v1/grants/batch?tickets=false', dict(grants=[dict(patient='p%d-%d' % (b, i), app='app', scope='labs') for i in range(10000)]))
lead = c.leader(); left = next(n for n in c.nodes if n != lead); going = True; accepted = []
def load(t):
    tls = ssl.create_default_context(cafile=c.dir + '/authority.pem'); tls.check_hostname = False; tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    h = http.client.HTTPSConnection('127.0.0.1', c.port(lead) + 2, context=tls, timeout=5); token = c.token()
    try:
        for i in range(10**6): h.request('POST', '/v1/revokes', json.dumps(dict(patient='p%d-%d' % (t, i))), {'Authorization': 'Bearer ' + token}); accepted.append(json.loads(h.getresponse().read()).get('id', 0))
    except (OSError, http.client.HTTPException): pass
[threading.Thread(target=load, args=(t,), daemon=True).start() for t in range(8)]; time.sleep(2)
[c.note_mark(n) for n in c.nodes]; saving = lambda: glob.glob(c.machine(left) + '/data/raft/data/snapshots/temp/*/ledger*')
until(lambda: not saving(), 20, .01); assert until(saving, 40, .001), 'no snapshot began'; time.sleep(.02)
if CONTROL: until(lambda: not saving(), 20, .01); time.sleep(1)
for n in sorted(c.nodes, key=lambda n: n != lead):
    if n != left: c.p[n].kill()
say('at the loss the snapshot had', [os.path.basename(f) for f in glob.glob(c.machine(left) + '/data/raft/data/snapshots/temp/*/*')])
until(lambda: not saving(), 20, .01); time.sleep(.5); c.stop(left); say(len(accepted), 'revokes, through', max(accepted), os.listdir(c.machine(left) + '/data/raft/data/snapshots')); source = c.survivor(left)
r = c.show(*(['restore', source] if os.environ.get('RESTORE') else ['recover', 'start', source, '--old-log-is-off']), n=300)
if r.returncode: verdict(True, 'the survivor is refused')
for n in c.nodes: c.install(n); c.start(n)
until(lambda: all(map(c.ready, c.nodes)) or not any(map(c.alive, c.nodes)), 60)
answers = [c.api(c.leader(3) or 'n1', '/v1/revokes?wait=8s', dict(patient=p), timeout=12) for p in ('ann', 'bob', 'cy', 'di')]; time.sleep(1)
for a in answers: say(str(a)[:200])
if dead := [n for n in c.nodes if not c.alive(n)]:
    for n in dead: say(n, c.last_words(n))
    [c.start(n) for n in dead]; until(lambda: not any(map(c.alive, dead)), 20); say('running after a restart:', [n for n in dead if c.alive(n)])
    verdict(True, 'the command exited with 0, and the new log lost %s' % dead)
wrong = [a for a in answers if a[0] != 200 or a[1]['cluster'] != answers[-1][1].get('cluster') or ('recovery' in a[1]) == bool(os.environ.get('RESTORE'))]
verdict(wrong, '%d of 4 receipts are missing or wrong' % len(wrong))
