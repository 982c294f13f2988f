#!/usr/bin/env python3
# A task's form must keep its temporary file while a request with the same file is parsed on a copy (N54). CONTROL=1: the files differ.
from rig import *
app = gobuild('own', '''package main
import ("context"; "fmt"; "io"; "net/http"; "strings"; "sluice.dev/sluice")
var parse, parsed, open, opened = make(chan int), make(chan int), make(chan int), make(chan error)
func main() { sluice.Main(sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/task":
		body, _ := io.ReadAll(r.Body); own, _ := http.NewRequest("POST", "/", strings.NewReader(string(body))); own.Header = r.Header.Clone()
		sluice.Go(r.Context(), func(context.Context) {
			<-parse; own.ParseMultipartForm(1); close(parsed)
			<-open; _, _, err := own.FormFile("f"); opened <- err
		})
	case "/copy":
		r.WithContext(r.Context()).ParseMultipartForm(1); close(parse); <-parsed
	case "/open":
		close(open); fmt.Fprint(w, <-opened)
	}
})}) }''')
c = Cluster(26220, '--hosts', '1'); c.apply('bank', nodes={'min': 1, 'max': 1}); c.cli('deploy', 'bank', app, '--timeout', '120s')
def upload(path, file):
    form = f'--b\r\nContent-Disposition: form-data; name="f"; filename="x"\r\n\r\n{file}\r\n--b--\r\n'
    assert c.req('POST', path, form, {'Content-Type': 'multipart/form-data; boundary=b'})[0] == 200
upload('/a/task', 'the same'); upload('/b/copy', 'another' if CONTROL else 'the same')
got = c.req('POST', '/c/open')[1].decode()
verdict(got == '<nil>', f'the task opened its file with the error {got}')
