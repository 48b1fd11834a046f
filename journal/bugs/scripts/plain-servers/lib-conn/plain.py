"""Plain HAPI 9.0 servers with the Consent interceptor, as separate processes."""
import threading
from common import *
PATH = ':'.join([WORK + '/classes', *[ROOT + '/integrations/fhir/target/' + j for j in os.listdir(ROOT + '/integrations/fhir/target') if j[-5:-4].isdigit() and j.endswith('.jar')], open(ROOT + '/integrations/fhir/target/test-classpath').read().strip()])
def build(): run(JAVA_HOME + '/bin/javac', '-J-XX:TieredStopAtLevel=1', '-proc:none', '-nowarn', '-d', WORK + '/classes', '-cp', PATH, HERE + '/Plain.java')
def serve(n, store='consents', wait=True, **env):
    spawn('hapi%d' % n, JAVA_HOME + '/bin/java', '-Xmx400m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-cp', PATH, 'Plain', DIR + '/client.json', BASE + 12 + n, store, **env)
    if wait: serving(n)
def serving(n): assert until(lambda: fhir(n, 'GET', 'none')[0] == 404, 90), log('hapi%d' % n)[-3000:]
def fhir(n, method, id, body=None, **headers):
    """The status, which is 0 without an answer, and any diagnostics and warnings."""
    c = http.client.HTTPConnection('127.0.0.1', BASE + 12 + n, timeout=120)
    try:
        c.request(method, '/Consent/' + id, body and json.dumps(body), {'Content-Type': 'application/fhir+json', 'Accept': 'application/fhir+json', **headers})
        r = c.getresponse(); j = json.loads(r.read() or '{}')
        return r.status, (j.get('status') or '' if method == 'GET' else '') + ' '.join([i.get('diagnostics', '') for i in j.get('issue', [])] + (r.headers.get_all('Warning') or []))
    except (OSError, http.client.HTTPException) as e: return 0, repr(e)
    finally: c.close()
def put(n, c, **headers): return fhir(n, 'PUT', c['id'], c, **headers)
def beside(f):
    got = []; t = threading.Thread(target=lambda: got.append(f()), daemon=True); t.start()
    return lambda: (t.join(), got[0])[1]
def brief(p, app='diary'): l = look(p, app); return '%s/e%d' % ('held' if l.get('hold') else 'live' if l.get('ticket') else 'ended', l['epoch'])
def clock(offset):
    """The environment of a server whose wall clock is so many seconds off."""
    import glob
    return dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME='%+d' % offset, FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
