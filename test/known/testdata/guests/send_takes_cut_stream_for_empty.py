#!/usr/bin/env python3
"""`send` in Chromium over plain HTTP. The connection breaks once, N bytes before the end of the header, and the body must still come. CONTROL=1: no cuts."""
from rig import *
import re
d=tsapp('''import script from "browser:./page.ts";
export default { allowOrigin:()=>true, migrations:["CREATE TABLE t (v)"], async fetch(request, cell){ const p=new URL(request.url).pathname;
 if(p=="/page")return new Response(`<script type="module">${script}</script>`,{headers:{"content-type":"text/html"}});
 if(cell.name=="result"){if(request.method=="POST")cell.sql.run("INSERT INTO t VALUES (?)",await request.text());return Response.json(cell.sql.all("SELECT v FROM t").map(r=>r.v))}
 const headers={"content-type":"text/plain","cache-control":"no-store","access-control-allow-origin":"*","access-control-allow-headers":"*"};
 const t=p.includes("empty")?"":"id: 1\\ndata: a\\n\\n";
 if(p.includes("stream")){const s=cell.stream();if(t)cell.send(s,"a");cell.closeSocket(s,1000);return new Response(null,{headers})} return new Response(t,{headers}) }}''',{'src/page.ts':'''import {send} from "sluice/client";
(async()=>{const out={};const one=async u=>{let n=0;try{n=(await (await send("http://notes.localhost:18200/"+u,{signal:AbortSignal.timeout(20000)})).text())?1:0;out[u]=n}catch(e){out[u]=e.name+n}};
await Promise.all(["app"].flatMap(c=>["empty","one","emptystream","onestream"].map(p=>one(c+"/"+p))));
await Promise.all(Array.from({length:60},(_,i)=>one("cut"+(i>>1)+(i%2?"/onestream":"/one"))));
await fetch("/result/",{method:"POST",body:JSON.stringify(out)})})()'''})
c=Cluster(18100,'--hosts','1'); c.fleet(d,limits={'cores':1}); cut=set()
def relay(a):
    b=socket.create_connection(('127.0.0.1',c.port)); last=[b'']
    def up():
        try:
            while x:=a.recv(65536): last[0]=x; b.sendall(x)
        except OSError: pass
    threading.Thread(target=up,daemon=True).start()
    try:
        while x:=b.recv(65536):
            if (m:=re.search(rb'GET /cut(\d+)\S+',last[0])) and m[0] not in cut and not CONTROL: cut.add(m[0]); a.sendall(x[:x.index(b'\r\n\r\n')+4-int(m[1])]); break
            a.sendall(x)
        a.shutdown(2)
    except OSError: pass
l=socket.create_server(('127.0.0.1',18200))
def accept():
    while True: threading.Thread(target=relay,args=(l.accept()[0],),daemon=True).start()
threading.Thread(target=accept,daemon=True).start()
p=spawn('chromium','--headless','--no-sandbox','--disable-gpu','--no-proxy-server','--disable-background-networking','--remote-debugging-port=0',f'--user-data-dir={TMP}/browser','http://notes.localhost:18100/x/page')
out=json.loads(until(lambda:c.get('/result/'),50,.5)[0]); p.terminate(); p.wait()
bad={k:v for k,v in out.items() if v!=(0 if 'empty' in k else 1)}
verdict(not bad,f'{len(cut)} cuts; answers without their body: {bad}')
