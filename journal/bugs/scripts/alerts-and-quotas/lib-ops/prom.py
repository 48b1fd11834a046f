"""A real Prometheus, set up as in docs/monitoring.md, with the shipped rules. Needs `prometheus` on the PATH."""
from tools import *
import urllib.request, urllib.parse
class Prometheus:
    def __init__(p, c, nodes=None):
        p.port = BASE + 80; open(c.root + '/monitor.token', 'w').write(c.ok('token', 'issue', 'prometheus', '--role', 'monitor'))
        job = dict(job_name='fenceline', scheme='https', scrape_interval='5s', authorization=dict(credentials_file='monitor.token'), tls_config=dict(ca_file=c.dir + '/authority.pem', server_name='log.fenceline.internal'),
                   static_configs=[dict(targets=['127.0.0.1:%d' % (c.port(n) + 2) for n in nodes or c.nodes])])
        json.dump({'global': dict(evaluation_interval='2s'), 'rule_files': [HOME + '/deploy/prometheus/alerts.yml'], 'scrape_configs': [job]}, open(c.root + '/prom.yml', 'w'))
        c.spawn('prom', 'prometheus', '--config.file=prom.yml', '--web.listen-address=127.0.0.1:%d' % p.port, '--storage.tsdb.path=tsdb')
        def up():
            try: return len(p.query('up == 1')) >= len(c.nodes)
            except OSError: pass
        assert until(up, 60, 1), c.log('prom')[-1000:]
    def get(p, path): return json.load(urllib.request.urlopen('http://127.0.0.1:%d/api/v1/%s' % (p.port, path)))['data']
    def query(p, q): return [(r['metric'], r['value'][1]) for r in p.get('query?' + urllib.parse.urlencode(dict(query=q)))['result']]
    def states(p, name): return {a['state'] for a in p.get('alerts')['alerts'] if a['labels']['alertname'] == name}
    def firing(p): return sorted({a['labels']['alertname'] for a in p.get('alerts')['alerts'] if a['state'] == 'firing'})
