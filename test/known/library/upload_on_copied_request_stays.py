#!/usr/bin/env python3
# A form that is parsed from a buffer, on middleware's copy of the request, must not stay on the host (the rest of S4). CONTROL=1: there is no copy.
from rig import *
app = gobuild('own', '''package main
import ("bytes"; "fmt"; "io"; "net/http"; "os"; "path/filepath"; "sluice.dev/sluice")
func main() { sluice.Main(sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	all, _ := io.ReadAll(r.Body); r.Body = io.NopCloser(bytes.NewReader(all))
	if r.URL.Path == "/copy" { r = r.WithContext(r.Context()) }
	r.ParseMultipartForm(1)
	files, _ := filepath.Glob(filepath.Join(os.TempDir(), "multipart-*"))
	fmt.Fprint(w, len(files))
})}) }''')
c = Cluster(26210, '--hosts', '1'); c.apply('bank'); c.cli('deploy', 'bank', app, '--timeout', '120s')
form = '--b\r\nContent-Disposition: form-data; name="f"; filename="x"\r\n\r\nsecret\r\n--b--\r\n'
assert c.req('POST', '/a/same' if CONTROL else '/a/copy', form, {'Content-Type': 'multipart/form-data; boundary=b'})[1] == b'1'
left = c.req('GET', '/a/count')[1].decode()
verdict(left == '0', f'{left} uploads stay on the host after their request')
