"""An app whose answers have the size that is asked for, and a gateway with a certificate."""
from rig import *
def downloads(port):
    app = gobuild('own', '''package main
import ("net/http"; "strconv"; "sluice.dev/sluice")
func main() { sluice.Main(sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n, _ := strconv.Atoi(r.FormValue("n")); w.Write(make([]byte, n)) })}) }''')
    c = Cluster(port); c.apply('bank'); c.cli('deploy', 'bank', app, '--timeout', '120s')
    return c
def tls_gateway(c, *flags):  # returns its port
    subprocess.run(f'openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout {TMP}/key.pem -out {TMP}/cert.pem'.split(), check=True, capture_output=True)
    subprocess.Popen([SLUICE, 'gateway', '--cluster', c.dir + '/cluster.json', '--name', 'tls', '--listen', f'127.0.0.1:{c.port + 1}', '--peer-listen', '127.0.0.1:0', '--tls-cert', TMP + '/cert.pem', '--tls-key', TMP + '/key.pem', *flags], stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT)
    for _ in range(300):
        if curl(c.port + 1, '/a/') == '200': return c.port + 1
        time.sleep(.1)
    raise RuntimeError('the gateway does not answer')
def curl(port, path, *flags):  # returns the status
    return subprocess.run(['curl', '-sk', '--noproxy', '*', '--resolve', f'bank.localhost:{port}:127.0.0.1', f'https://bank.localhost:{port}{path}', '-o', '/dev/null', '-w', '%{http_code}', *flags], capture_output=True, text=True).stdout
