#!/usr/bin/env python3
# A form that middleware has decoded, and that is parsed on its copy of the request, must not outlast a purge (the rest of S4). CONTROL=1: no task is running.
from rig import *
app = gobuild('own', '''package main
import ("context"; "encoding/hex"; "fmt"; "io"; "net/http"; "os"; "path/filepath"; "sluice.dev/sluice")
func main() { sluice.Main(sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/task" { sluice.Go(r.Context(), func(ctx context.Context) { <-ctx.Done() }) }
	sluice.Tx(r.Context()).Exec("CREATE TABLE IF NOT EXISTS t (v)")
	r = r.WithContext(r.Context()); r.Body = io.NopCloser(hex.NewDecoder(r.Body))
	r.ParseMultipartForm(1)
	files, _ := filepath.Glob(filepath.Join(os.TempDir(), "multipart-*"))
	fmt.Fprint(w, len(files))
})}) }''')
c = Cluster(26210, '--hosts', '1'); c.apply('bank', nodes={'min': 1, 'max': 1}); c.cli('deploy', 'bank', app, '--timeout', '120s')
assert c.req('POST', '/b/count' if CONTROL else '/b/task')[0] == 200; time.sleep(1)
form = b'--b\r\nContent-Disposition: form-data; name="f"; filename="x"\r\n\r\nsecret\r\n--b--\r\n'
assert c.req('POST', '/a/upload', form.hex(), {'Content-Type': 'multipart/form-data; boundary=b'})[1] == b'1'
c.cli('cell', 'delete', 'bank', 'a', '--purge', '--yes', '--wait')
left = c.req('GET', '/b/count')[1].decode()
verdict(left == '0', f'{left} uploads stay on the host after their cell was purged')
