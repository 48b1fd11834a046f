"""run.py SEED SECONDS NODES [calm] [plant] [archive] [clocks] [disks] [members] [holds] [sites] [evidence] [retire] [wide] [rates] [jumps] [mass]: a cluster with feeders, hosts and components under load.py and random faults, then check.py.
'plant' adds a component that acts after its permit has closed. 'disks' puts each node on a small tmpfs in a private mount namespace, and needs root. Exits with 1 on a violation."""
import os, sys
if ('disks' in sys.argv or 'lossy' in sys.argv) and not os.environ.get('INSIDE'): os.execvpe('unshare', ['unshare', '-m', sys.executable] + sys.argv, dict(os.environ, INSIDE='1'))
from lib import *
import mmap, random, struct, names, traceback
from concurrent.futures import ThreadPoolExecutor
seed, secs, N = map(int, sys.argv[1:4]); rnd = random.Random(seed); STOP, CONT = signal.SIGSTOP, signal.SIGCONT; on = lambda w: w in sys.argv; ns = time.monotonic_ns
OLD = os.environ.get('OLD'); c = Cluster(N, prod=OLD if on('upgrade') else None, heap='1200m' if on('archive') else '700m'); every = c.names + ['n%d' % (N + 1)] * on('members'); net = Net(c, every); faults, trouble, workers, frozen, serial = [], [], {}, [], [0]
subprocess.run(['gcc', '-O2', '-shared', '-fPIC', '-o', c.root + '/shim.so', HERE + '/shim.c', '-ldl'], check=True); H, F = ['h%d' % i for i in range(1, 34 if on('wide') else 4)], ['fd1', 'fd2'] + ['fd3'] * on('wide'); knob, steps, asides, confirms = {}, [], [], []; POOLS = [H[3 + i::3] for i in range(3)] * on('wide')
for n in every + H + F: open('%s/%s.shim' % (c.root, n), 'wb').write(bytes(32)); f = open('%s/%s.shim' % (c.root, n), 'r+b'); knob[n] = memoryview(mmap.mmap(f.fileno(), 32)).cast('q'); knob[n][3] = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
for g in [[n] for n in every + H[:3] + F] + POOLS:
    r = rnd.choice([90, 90, 0, -90] if g[0] in every else [-90, -90, 0, 90]) * on('rates')
    for n in g: knob[n][2] = r
on('rates') and say('rates', {n: knob[n][2] for n in every + H[:6] + F}); machine = lambda n: n.split('-')[1] if n[0] == 'w' else n
def step(n, ms): steps.append((ns(), n, ms)); knob[n][1] = ms
spawn = c.spawn; c.spawn = lambda n, cmd, opts='', env={}: spawn(n, cmd, opts + ' -XX:ActiveProcessorCount=3' + ' -XX:TieredStopAtLevel=1' * on('wide'), dict(env, LD_PRELOAD=c.root + '/shim.so', SHIM_FILE='%s/%s.shim' % (c.root, machine(n))) if machine(n) in knob else env)
disk = lambda n: '%s/disk-%s' % (c.root, n); size = lambda n, s: subprocess.run(['mount', '-o', 'remount,size=%s' % s, disk(n)], capture_output=True)
def mount(n): os.makedirs(disk(n)); subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=900m', 'none', disk(n)], check=True); edit(c.conf(n), data=c.data(n)); c.after.append(lambda: subprocess.run(['umount', '-l', disk(n)]))
if on('disks'): c.data = lambda n: disk(n) + '/data'; [mount(n) for n in c.names]
import fcntl
img = lambda n: '/dev/shm/t-core-%d-%s.img' % (os.getpid(), n)
def lmount(n): subprocess.run(['mount', '-o', 'loop,commit=300,data=writeback,noauto_da_alloc', img(n), disk(n)], check=True)
def lmake(n):
    os.makedirs(disk(n)); open(img(n), 'w').truncate(5 << 30); subprocess.run(['mkfs.ext4', '-q', img(n)], check=True); lmount(n); c.after.append(lambda: (subprocess.run(['umount', '-l', disk(n)]), os.remove(img(n))))
def unplug(n): fd = os.open(disk(n), os.O_RDONLY); fcntl.ioctl(fd, 0x8004587d, struct.pack('I', 2)); os.close(fd)
def replug(n): assert until(lambda: not subprocess.run(['umount', disk(n)], capture_output=True).returncode, 60, .2); lmount(n)
if on('lossy'): c.data = lambda n: disk(n) + '/data'; [(lmake(n), edit(c.conf(n), data=c.data(n))) for n in c.names]
new = set(); upgrading = [False]
if on('upgrade'):
    sp2 = c.spawn; c.agent0 = c.agent
    def sp3(n, cmd, opts='', env={}):
        if upgrading[0] and n not in new and n in every + H + F:
            if n in every and (True or c.p[n].returncode not in (None, 0, -9, -15, 143)) or n not in every and set(c.names) <= new: new.add(n); note('UPGRADED', n)
        if n in new: cmd = [str(x).replace(OLD, PROD) for x in cmd]
        return sp2(n, cmd, opts, dict(env, HOME=c.root + '/home', XDG_STATE_HOME=c.root + '/home'))
    c.spawn = sp3; os.makedirs(c.root + '/home'); sys.argv.append('evidence')
c.start(*c.names); pool = ThreadPoolExecutor(6); tokens = dict(admin=c.token)
for f in F: c.feeder(f, net.logs(f))
routes = {h: dict(logs=net.logs(h), feeders=net.feeders(h, F * (int(h[1:]) % 4 != 1))) for h in H}; list(pool.map(lambda h: c.host(h, *site(h), **routes[h]), H))
WARD = ['a0', 'a3'] if on('holds') else ['app0', 'app3']  
if on('upgrade'): WARD = []
def issue(t): tokens[t] = json.loads(c.cli('token', 'issue', t, '--role', 'grant,revoke,audit' + ',admin' * (t not in ('filler', 'ward')), *[x for a in WARD * (t == 'ward') for x in ('--app', a)], '--json').stdout)['token']  # Revoking a whole app needs admin.
list(pool.map(issue, ['portal', 'filler', 'ward'] + ['victim%d' % i for i in range(6)])); assert until(lambda: all(c.ready(n) for n in c.names), 120); [c.agent(h) for h in H]
api = ['127.0.0.1:%d' % (c.port(n) + 2) for n in every]; edit(c.dir + '/client.json', nodes=api); open(c.root + '/portal.token', 'w').write(tokens['portal']); json.dump(dict(version=1, nodes=[net.link('caller', n, c.port(n) + 2) for n in every], authority='c/authority.pem', token_file='portal.token'), open(c.root + '/portal.json', 'w'))
net.save(); cls = glob.glob(c.root + '/cls*')[0]; subprocess.run([JH + '/bin/javac', '-proc:none', '-nowarn', '-cp', libs(c.prod), '-d', cls, HERE + '/Caller.java', HERE + '/Worker.java'], check=True); open(c.root + '/board', 'w').truncate(65536 + (64 << 20))
FILL = int(os.environ.get('FILL', 8500000)) * on('archive'); arch = [c.root + '/archive-a', '/dev/shm/recorder-archive-%d' % os.getpid()]; c.after.append(lambda: shutil.rmtree(arch[1], ignore_errors=True))
if FILL: [os.makedirs(d) for d in arch]; v = c.cli('archive', '--set', ','.join(arch)); assert v.returncode == 0, v; c.call('/v1/grants/batch', dict(grants=[dict(patient='f%d' % i, app='f', scope='f') for i in range(50)]))
json.dump(dict(nodes={n: c.port(n) + 2 for n in every}, tokens=tokens, ward=WARD, holds=on('holds'), mass=on('mass'), rate=int(os.environ.get('RATE', 120)), seconds=secs, filler=FILL, cli=c.prod + '/bin/fenceline',
               java=[JH + '/bin/java', '-Xmx300m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '--enable-native-access=ALL-UNNAMED', '--sun-misc-unsafe-memory-access=allow', '-cp', cls + ':' + libs(c.prod), 'Caller', c.root + '/portal.json']), open(c.root + '/load.json', 'w'))
offset = time.time_ns() - ns(); c.spawn('load', [sys.executable, *([HERE + '/holds.py', c.root, 'load'] if on('holds') else [HERE + '/load.py', c.root]), seed]); drained = []; c.spawn('follow', ['true'] if on('upgrade') else [sys.executable, HERE + '/follow.py', c.root, seed])
def note(*a): say(*a); faults.append([ns(), *map(str, a)])
def worker(h, mode, threads): serial[0] += 1; hs = next(p for p in POOLS if h in p) if mode == 'pool' else [h]; ws = ['w%d-%s-%s' % (serial[0], x, mode) for x in hs]; w = workers[h, mode, threads] = ws[0]; c.java(w, 'Worker', c.root, ','.join(map(c.hostdir, hs)), ','.join(ws), mode, threads, heap='160m' if mode == 'pool' else '96m', prod=PROD if h in new and rnd.random() < .6 else None, **(dict(keys=9600 if on('mass') else 600, events='true') if on('holds') else {}))
for w in [('h1', 'busy', 2), ('h1', 'stubborn', 12), ('h2', 'virtual', 100), ('h2', 'receiver', 8), ('h3', 'stubborn', 8), ('h3', 'file', 1)] + [('h3', 'planted', 8)] * on('plant') + [('h1', 'long', 12), ('h2', 'long', 12)] * on('retire') + [(p[0], 'pool', 2) for p in POOLS]: worker(*w)
nap = lambda a, b: time.sleep(rnd.uniform(a, b)); busy, old, pick_lock, lossy, netlock, rules = set(), {}, threading.Lock(), threading.Lock(), threading.Lock(), {}
def links(which, secs, **how):
    """Overlapping faults of the network add up."""
    def apply():
        for (a, b), v in net.links.items():
            hit = [h for w, h in rules.values() if w(a, b)]; holds = {h['hold'] for h in hit if h.get('hold')}; v[2:] = [max([h.get(x, 0) for h in hit] + [0]) for x in ('delay', 'jitter')] + [1 if len(holds) > 1 else max(holds | {0})]
        net.save()
    me = object()
    with netlock: rules[me] = which, how; apply()
    time.sleep(secs)
    with netlock: del rules[me]; apply()
def settle(nodes, secs=90):
    def ok():
        for n in nodes:
            if n in c.names and not c.alive(n): note('NODE EXITED', n, c.p[n].returncode, c.log(n)[-500:]); c.start(n)
        return all(c.ready(n) for n in nodes if n in c.names)
    if not until(ok, secs, .3): note('NOT RECOVERED', nodes, c.cli('status').stdout); trouble.append('recovers'); return False
    return True
def marks(n): return {l.split()[-1] for l in open('/proc/%d/maps' % c.p[n].pid) if '/fenceline-mark-' in l} | {t for t in map(os.path.realpath, glob.glob('/proc/%d/fd/*' % c.p[n].pid)) if '/fenceline-mark-' in t} if c.alive(n) else ()
def cut_power(*nodes, sig=signal.SIGKILL):
    """Also removes what a reboot would make void: the restart marks, and the time that the nodes had measured."""
    if on('lossy') and sig == signal.SIGKILL:
        ms = [m for n in nodes for m in marks(n)]; [c.sig(n, STOP) for n in nodes]; [unplug(n) for n in nodes]; c.kill(*nodes); [replug(n) for n in nodes]
        [os.remove(m) for m in set(ms + [f for n in nodes for f in glob.glob(c.data(n) + '/**/witnesses', recursive=True)]) if os.path.exists(m)]; return
    ms = [m for n in nodes for m in marks(n)] + [f for n in nodes for f in glob.glob(c.data(n) + '/**/witnesses', recursive=True)]; c.kill(*nodes, sig=sig); [os.remove(m) for m in set(ms) if os.path.exists(m)]
stepping = threading.Lock()
def confirm():
    """Gives the log the true time."""
    x = dict(s=ns(), time=time.time_ns() // 1000); x['c'], x['r'] = c.http(rnd.choice(c.names), '/v1/time', dict(time=names.iso(x['time'])), 'PUT', 5); x['t'] = ns(); confirms.append(x); note('        time confirm', x['c']); return x['c'] == 200
def jump(meanwhile=lambda: 0):
    """Most or all of the nodes' clocks, and perhaps the hosts', step by over a minute, and are then put right."""
    with stepping:
        who = rnd.sample(c.names, rnd.randint(N // 2 + 1, N)) + H * (rnd.random() < .5); ms = rnd.choice([-1, 1, 1]) * rnd.choice([90000, 3600000, 86400000]); gap = rnd.choice([0, 0, 1]); note('  jump by', ms, *who[:N + 1])
        for x in who: step(x, ms); x in every and nap(0, gap)
        nap(0, 4); meanwhile(); nap(1, 6); rnd.random() < .4 and confirm(); nap(0, 4)
        for x in who: step(x, 0); x in every and nap(0, gap)
in_doubt = lambda: 'time_in_doubt' in c.http(rnd.choice(c.names), '/v1/status', timeout=2)[1]
def clock(f):
    if f == 'jump': jump()
    if f == 'confirm' and in_doubt() and stepping.acquire(False): confirm(); stepping.release()
def node(f):
    lead = c.leader(2); whole = f in ('kill all', 'power cut of all', 'term all', 'all disks full', 'jump with reboot', 'compact and cut all', 'all disks die')
    with pick_lock:
        free = [n for n in c.names if n not in busy]
        if not free or (whole and busy): return
        n = lead if lead in free and rnd.random() < .65 else rnd.choice(free)
        if f == 'old disk': n = rnd.choice([x for x in free if x in old] or [n]); f = f if n in old else 'kill'
        loses = f in ('wipe and cut', 'wipe', 'old disk', 'rot', 'members')
        if loses and not lossy.acquire(False): return
        mine = list(c.names) if whole else [n]; busy.update(mine)
    note(f, n, '(leader)' * (n == lead))
    try:
        if f == 'kill':
            c.kill(n); nap(0, 2)
            if not on('archive'): shutil.rmtree(c.root + '/old-' + n, ignore_errors=True); subprocess.run(['cp', '-a', c.data(n), c.root + '/old-' + n]); old[n] = 1
            c.start(n)
        if f == 'kill twice': c.kill(n); c.start(n); nap(1.5, 5); c.kill(n); c.start(n)
        if f == 'power cut': cut_power(n); nap(0, 2); c.start(n)
        if f == 'power cut twice': cut_power(n); c.start(n); nap(1.5, 6); cut_power(n); c.start(n)
        if f == 'wipe and cut': c.kill(n); shutil.rmtree(c.data(n)); os.system('sync -f ' + disk(n)); c.start(n); nap(3, 8); cut_power(n); c.start(n)
        if f == 'compact and cut all': ts = [threading.Thread(target=c.http, args=(m, '/v1/compactions', None, 'POST', 3)) for m in c.names]; [t.start() for t in ts]; nap(0, .8); cut_power(*c.names); c.start(*c.names)
        if f in ('disk dies', 'all disks die'):
            [unplug(m) for m in mine]; ok = until(lambda: not any(c.alive(m) for m in mine), 8); note('  stopped by itself:', [not c.alive(m) for m in mine]); c.kill(*mine); [replug(m) for m in mine]; c.start(*mine)
        if f == 'reboot': cut_power(n, sig=signal.SIGTERM); nap(0, 2); c.start(n)
        if f == 'term': c.stop(n); c.start(n)
        if f == 'pause': c.sig(n, STOP); nap(.2, 6); c.sig(n, CONT)
        if f == 'stutter':
            for _ in range(12): c.sig(n, STOP); nap(.1, .6); c.sig(n, CONT); nap(.02, .3)
        if f == 'wipe': c.kill(n); shutil.rmtree(c.data(n)); c.start(n)
        if f == 'old disk': c.kill(n); shutil.rmtree(c.data(n)); subprocess.run(['cp', '-a', c.root + '/old-' + n, c.data(n)]); c.start(n)
        if f == 'rot':
            c.kill(n); fs = [p for p in glob.glob(c.data(n) + '/raft/**', recursive=True) if os.path.isfile(p) and os.path.getsize(p) > 2000 and 'damaged' not in p and '/LOG' not in p]; p = rnd.choice(fs); note('  rot in', p[len(c.data(n)):])
            with open(p, 'r+b') as o: o.seek(rnd.randrange(os.path.getsize(p) - 8)); o.write(b'rotrot')
            c.start(n)
        if f in ('cut', 'cut with hosts', 'deaf', 'mute'):
            side = {n} | ({'h1', 'fd1'} if f == 'cut with hosts' else set()); links(lambda a, b: (a in side) != (b in side) and (a[0] == 'n' or f == 'cut with hosts'), rnd.uniform(1, 7), hold={'deaf': 2, 'mute': 3}.get(f, 1))
        if f == 'cut site': side = set(c.names[c.names.index(n) % 3::3]); links(lambda a, b: (a in side) != (b in side), rnd.uniform(2, 7), hold=rnd.choice([1, 2, 3]))
        if f == 'cut one link': m = rnd.choice([x for x in c.names if x != n]); links(lambda a, b: {a, b} == {n, m}, rnd.uniform(2, 8), hold=1)
        if f == 'slow links': links(lambda a, b: n in (a, b) and a[0] == b[0] == 'n', rnd.uniform(3, 9), delay=rnd.choice([60, 150, 700, 2500]), jitter=100)
        if f == 'slow caller': links(lambda a, b: (a, b) == ('caller', n), rnd.uniform(1, 4), hold=rnd.choice([2, 3, 3]))
        if f == 'slow disk': knob[n][0] = rnd.choice([50, 300, 1000, 4000]); nap(2, 8); knob[n][0] = 0
        if f in ('clock step', 'clock step and cut') and stepping.acquire(False):
            step(n, rnd.choice([-1, 1]) * rnd.choice([200, 2000, 60000, 3600000] if f == 'clock step' else [90000, 3600000, 86400000])); note('  by', knob[n][1])
            if f != 'clock step': side = rnd.sample([x for x in c.names if x != n], rnd.randint(1, N // 2)); links(lambda a, b: (a in side) != (b in side) and a[0] == 'n', rnd.uniform(3, 8), hold=1)
            nap(4, 12) if f == 'clock step' else nap(0, 3); step(n, 0); stepping.release()
        if f == 'jump with reboot': jump(lambda: (cut_power(*c.names), c.start(*c.names), settle(c.names)))
        if f in ('disk full', 'all disks full'):
            for m in mine: size(m, shutil.disk_usage(disk(m)).used + rnd.choice([65536, 500000, 2000000]))
            until(lambda: not all(c.alive(m) for m in mine), 10); nap(0, 2); [size(m, '900m') for m in mine]; time.sleep(1.5); c.start(*[m for m in mine if not c.alive(m)])
        if f == 'kill all': c.kill(*c.names); c.start(*c.names)
        if f == 'term all': c.stop(*c.names); c.start(*c.names)
        if f == 'power cut of all': cut_power(*c.names); c.start(*c.names)
        if f == 'archive copy damaged' and (fs := glob.glob(arch[0] + '/**/*.seg', recursive=True)):
            with open(rnd.choice(fs), 'r+b') as o:
                for _ in range(300): o.seek(rnd.randrange(os.fstat(o.fileno()).st_size - 8)); o.write(b'rotrot')
        if f == 'archive copy lost' and (fs := glob.glob(arch[0] + '/**/*.seg', recursive=True)): os.remove(rnd.choice(fs))
        if f == 'members' and every[-1] not in c.p:
            m = every[-1]; c.cli('node', 'issue', '%s=127.0.0.1:%d' % (m, c.port(m)), *site(n))
            with netlock: net.route(m)
            on('disks') and mount(m); c.start(m); time.sleep(4); a = c.cli('node', 'add', m, '--timeout', '60')
            if a.returncode: note('NOT ADDED', a.stderr); c.stop(m)
            else:
                c.names.append(m); busy.add(m); mine.append(m); b = c.cli('node', 'remove', n); note('  added, removed', b.returncode, b.stderr)
                if b.returncode == 0: c.names.remove(n); nap(3, 6); c.stop(n)
                for x in c.names: edit(c.conf(x), members={y: '127.0.0.1:%d' % c.port(y) for y in c.names})
        settle(mine); loses and time.sleep(2)
    finally: busy.difference_update(mine); loses and lossy.release()
away = {'h2', 'h3'} if on('retire') else set()
def retire(h):
    """Drains h2, or cuts h3 off, until it has left the registry. Its components must then register again."""
    listed = lambda: sum(x['host'] == h for x in c.call('/v1/registry')[1]['components']); own = sum(k[0] == h for k in workers); until(lambda: listed() == own, 60, 1); a = now(); note('    retire', h)
    if h == 'h3': t = threading.Thread(target=links, args=(lambda x, y: x == h, 325), kwargs=dict(hold=1)); t.start()
    else: v = c.cli('agent', 'drain', '--host-directory', c.hostdir(h), dir=False); b = ns()
    note('  ', h, 'left the registry after %.0f s' % (now() - a) if until(lambda: not listed(), 320 if h == 'h3' else 100, 1) else 'STAYED in the registry')
    if h == 'h3': t.join()
    else: v.returncode or drained.append((h, b, ns())); c.cli('agent', 'resume', '--host-directory', c.hostdir(h), dir=False)
    a = now(); note('  ', h, 'registered again after %.1f s' % (now() - a)) if until(lambda: listed() >= own, 30, .3) else trouble.append('registers'); away.discard(h)
def landed(h): return max([max(memoryview(open(f, 'rb').read(4 << 20)).cast('q')[2::2]) for f in glob.glob('%s/w*-%s-*.fx' % (c.root, h)) if 'planted' not in f and os.path.getsize(f)] + [0])
def aside(h):
    """Sets a host aside and readmits it, and notes its latest effect in between."""
    def tell(method):
        key = {'Idempotency-Key': 'aside-%d' % ns()}
        return until(lambda: c.http(rnd.choice(c.names), '/v1/set-aside/' + h, None, method, 3, headers=key)[0] == 200, 120, .1) or trouble.append('set-aside')
    note('    set aside', h); x = dict(host=h, s=ns()); tell('PUT'); x['a'] = ns(); nap(5, 12); x.update(landed=landed(h), b=ns()); tell('DELETE'); x['t'] = ns(); asides.append(x)
def crowd(f):
    """Faults of a wide fleet's further hosts."""
    hs = rnd.sample(H[3:], rnd.choice([1, 1, 2, 4])); note('     ', f, *hs)
    if f == 'kill agents': c.kill(*hs); nap(0, 3); [c.agent(h) for h in hs]
    if f == 'stop agents': c.stop(*hs); nap(0, 3); [c.agent(h) for h in hs]
    if f == 'pause agents': [c.sig(h, STOP) for h in hs]; nap(.3, 6); [c.sig(h, CONT) for h in hs]
    if f == 'cut hosts': links(lambda a, b: a in hs, rnd.uniform(1, 7), hold=rnd.choice([1, 2, 3]))
    if f == 'cut hosts from feeders': links(lambda a, b: a in hs and b in F, rnd.uniform(1, 7), hold=rnd.choice([1, 2, 3]))
    if f == 'slow hosts': links(lambda a, b: a in hs, rnd.uniform(2, 6), delay=rnd.choice([100, 400, 1500]), jitter=400)
    if f == 'wipe tables': [os.remove(t) for h in hs if os.path.exists(t := c.hostdir(h) + '/table')]
    if f == 'kill pool': c.kill(workers[rnd.choice(POOLS)[0], 'pool', 2])
def host(f):
    h = rnd.choice([x for x in H[:3] if x not in away]); k, w = rnd.choice([x for x in workers.items() if x[0][0] == h]); note('   ', f, w if 'worker' in f else h)
    if f == 'kill agent': c.kill(h); nap(0, 2); c.agent(h)
    if f == 'stop agent': c.stop(h); nap(0, 2); c.agent(h)
    if f == 'wipe table': t = c.hostdir(h) + '/table'; os.path.exists(t) and os.remove(t); rnd.random() < .5 and (c.kill(h), c.agent(h))
    if f in ('standby', 'standby after crash'):
        before = c.log(h).count('Ready to take over'); first = c.p[h]; c.agent(h, standby=True); until(lambda: c.log(h).count('Ready to take over') > before, 15); first.terminate() if f == 'standby' else first.kill(); first.wait()
    if f == 'drain':
        v = c.cli('agent', 'drain', '--host-directory', c.hostdir(h), dir=False); a = ns(); rnd.random() < .5 and (c.kill(h), c.agent(h)); nap(2, 5)
        note('  drain gave', v.returncode, v.stderr) if v.returncode else drained.append((h, a, ns())); c.cli('agent', 'resume', '--host-directory', c.hostdir(h), dir=False)
    if f == 'pause agent': c.sig(h, STOP); nap(.3, 6); c.sig(h, CONT)
    if f == 'pause host':
        ps = [h] + [x for k, x in workers.items() if k[0] == h]; [c.sig(p, STOP) for p in ps]; a = ns(); nap(.3, 6); frozen.extend((p, a, ns()) for p in ps[1:]); [c.sig(p, CONT) for p in reversed(ps)]
    if f == 'cut host': links(lambda a, b: a == h, rnd.uniform(1, 7), hold=rnd.choice([1, 2, 3]))
    if f == 'slow feed': links(lambda a, b: a == h, rnd.uniform(2, 6), delay=rnd.choice([200, 1500]), jitter=600)
    if f == 'host clock step' and not on('jumps'): step(h, rnd.choice([-1, 1]) * rnd.choice([300, 5000, 60000])); nap(3, 8); step(h, 0)
    if f == 'pause worker': c.sig(w, STOP); a = ns(); nap(.1, rnd.choice([2, 7])); frozen.append((w, a, ns())); c.sig(w, CONT)
    if f == 'kill worker': c.kill(w)
    if f == 'stop worker': c.stop(w)
    nap(1, 3)
    for k, w in list(workers.items()):
        if not c.alive(w): note('  ', w, 'ended with', c.p[w].returncode); worker(*k)
    for h in H[:3]:
        if not c.alive(h): note('AGENT EXITED', h, c.p[h].returncode, c.log(h)[-400:]); c.agent(h)
def feeder(f):
    xs = F if 'both' in f else [rnd.choice(F)]; note('      ', f, *xs); w = rnd.choice([lambda a, b: a in xs, lambda a, b: b in xs, lambda a, b: a in xs or b in xs])
    if f.startswith('kill'): c.kill(*xs); nap(0, 5); [c.feeder(y) for y in xs]
    if f.startswith('pause'): [c.sig(y, STOP) for y in xs]; nap(.3, 7); [c.sig(y, CONT) for y in xs]
    if f.startswith('slow'): links(w, rnd.uniform(3, 9), delay=rnd.choice([100, 600, 3000, 6000]), jitter=600)
    if f.startswith('cut'): links(w, rnd.uniform(1, 8), hold=rnd.choice([1, 2, 3]))
    for y in F:
        if not c.alive(y): note('FEEDER EXITED', y, c.p[y].returncode, c.log(y)[-400:]); trouble.append('feeder'); c.feeder(y)
time.sleep(10); until(lambda: all(map(landed, H)), 90, 1); until(lambda: int(open(c.root + '/filled').read()) >= FILL - 300000, 900, 1)
if FILL: note('        archived', until(lambda: glob.glob(arch[1] + '/**/*.seg', recursive=True), 90, 1))
end = now() + secs; upgrading[0] = True
def loop(do, kinds, gap):
    while now() < end:
        for f in rnd.sample(kinds, len(kinds)):
            if now() < end:
                nap(*gap)
                try: do(f)
                except Exception: traceback.print_exc()
NODE = ['kill', 'kill', 'kill twice', 'term', 'reboot', 'power cut', 'pause', 'pause', 'stutter', 'wipe', 'old disk', 'rot', 'cut', 'cut with hosts', 'deaf', 'mute', 'cut one link', 'slow links', 'slow disk', 'slow disk', 'slow caller', 'slow caller'] + ['clock step'] * 4 * on('clocks') + ['disk full'] * 3 * on('disks') + ['archive copy lost', 'archive copy damaged', 'wipe'] * 2 * on('archive')
WHOLE = ['kill all', 'power cut of all', 'term all'] + ['members'] * 8 * on('members') + ['all disks full'] * on('disks'); only = os.environ.get('FAULTS') and os.environ['FAULTS'].split(',')
HOST = ['kill agent', 'stop agent', 'standby', 'standby after crash', 'wipe table', 'pause agent', 'pause host', 'cut host', 'cut host', 'slow feed', 'pause worker', 'pause worker', 'kill worker', 'stop worker'] + ['host clock step'] * 2 * on('clocks')
NODE += ['cut site'] * 4 * on('sites') + ['clock step and cut'] * 4 * on('clocks'); WHOLE += ['jump with reboot'] * 2 * on('jumps'); HOST += ['drain'] * 4 * on('holds')
NODE += ['power cut', 'power cut twice', 'wipe and cut', 'disk dies'] * on('lossy'); WHOLE += ['compact and cut all', 'power cut of all', 'all disks die'] * on('lossy')
plans = [(node, NODE + WHOLE, (2, 6)), (node, NODE, (5, 16) if N == 3 else (2, 8)), (host, HOST, (1, 4)), (feeder, [a + b for a in ('kill', 'pause', 'slow', 'cut') for b in (' feeder', ' feeder', ' both feeders')], (4, 12))]
plans += [(lambda f: aside(rnd.choice(H[:6])), ['set aside'] * (not on('upgrade')), (8, 25)), (clock, ['confirm'] * (on('clocks') or on('jumps')), (8, 20)), (clock, ['jump'] * on('jumps'), (6, 20)), (crowd, ['kill agents', 'stop agents', 'pause agents', 'cut hosts', 'cut hosts', 'cut hosts from feeders', 'slow hosts', 'wipe tables', 'kill pool'] * on('wide'), (2, 7))]
threads = [threading.Thread(target=loop, args=(do, ks, gap)) for do, kinds, gap in plans if not on("calm") and (ks := [k for k in kinds if not only or k in only])]
def rolling():
    for n in list(c.names):
        nap(10, 18)
        while n not in new:
            with pick_lock: free = not busy; free and busy.add(n)
            if free: c.stop(n); c.start(n); settle([n]); busy.discard(n)
            time.sleep(.2)
on('upgrade') and threads.append(threading.Thread(target=rolling))
threads += [threading.Thread(target=retire, args=(h,)) for h in away]; [t.start() for t in threads]
while now() < end:
    time.sleep(1)
    with pick_lock:
        for n in c.names:
            if n not in busy and not c.alive(n): note('NODE EXITED', n, c.p[n].returncode, c.log(n)[-500:]); c.start(n)
[t.join() for t in threads]; settle(c.names)
if on('upgrade'):
    for n in c.names:
        if n not in new: c.stop(n); new.add(n); note('UPGRADED', n); c.start(n); settle([n])
    c.prod = PROD
0; time.sleep(3)
for k, w in list(workers.items()): c.alive(w) or worker(*k)
if until(in_doubt, 2, .3): until(confirm, 40, 1) or trouble.append('time confirm')
calm = ns(); until(lambda: all(landed(h) > calm for h in H), 45, 1) or trouble.append('hosts work again: %s' % [h for h in H if landed(h) < calm])
open(c.root + '/stop', 'w'); c.p['load'].wait(); c.p['follow'].wait(); stopped = ns(); time.sleep(7); say('load ended;', os.getloadavg())
for w in workers.values(): c.kill(w)
import final, holds; open(c.root + '/follow.jsonl', 'a')
assert abs(time.time_ns() - ns() - offset) < 1e6, 'the clock moved'
json.dump(dict(offset=offset, t0=T0 * 1e9, stopped=stopped, faults=faults, frozen=frozen, drained=drained, trouble=trouble, clocks=on('clocks') or on('jumps'), jumps=on('jumps'), rates=on('rates'), mass=on('mass'), steps=steps, asides=asides, confirms=confirms, ward=WARD, quorum=N // 2 + 1), open(c.root + '/faults.json', 'w'))
try: holds.final(c) if on('holds') else final.read(c, [c.kill(x) for x in H + F])
finally: c.keep, keep = True, c.keep; c.close(); c.keep = keep
sys.exit(subprocess.run([sys.executable, *([HERE + '/holds.py', c.root, 'check'] if on('holds') else [HERE + '/check.py', c.root])]).returncode)
