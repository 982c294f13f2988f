#!/usr/bin/env python3
# A client reads 1 Mbit/s from a gateway that is short of memory, and must get the answers that it has asked for at once (N63). CONTROL=1: memory is not short.
from downloads import *
client = gobuild('client', '''package main
import ("context"; "crypto/tls"; "fmt"; "io"; "net"; "net/http"; "os"; "sync"; "sync/atomic"; "time")
type slow struct{ net.Conn }
func (s slow) Read(p []byte) (int, error) { n, err := s.Conn.Read(p); time.Sleep(time.Duration(n) * time.Second / 125000); return n, err }
func main() {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true, MaxConnsPerHost: 1,
		DialContext: func(context.Context, string, string) (net.Conn, error) { c, err := net.Dial("tcp", "127.0.0.1:"+os.Args[1]); return slow{c}, err }}}
	var group sync.WaitGroup; var cut atomic.Int64
	for i := range 50 { group.Go(func() {
		r, err := client.Get(fmt.Sprintf("https://bank.localhost/c%d/?n=204800", i))
		if err == nil { _, err = io.Copy(io.Discard, r.Body) }
		if err != nil { cut.Add(1) }
	}) }
	group.Wait(); fmt.Print(cut.Load())
}''')
port = tls_gateway(downloads(26280), '--memory-mib', '2048' if CONTROL else '32')
cut = subprocess.run([client, str(port)], capture_output=True, text=True, check=True).stdout
verdict(cut == '0', f'{cut} of 50 answers were cut off')
