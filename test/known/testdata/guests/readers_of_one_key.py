#!/usr/bin/env python3
"""Two read-only requests of one cell run in two guests, and ask for the SAME 2 MB memo at each of 1,000 lines. CONTROL=1: one at a time."""
from rig import *
d=tsapp('''export default { readOnly:["GET"], migrations:["CREATE TABLE doc (body); INSERT INTO doc VALUES (json_object('text',hex(zeroblob(1000000))))"],
 fetch(request,cell){ const t=Date.now(); let loads=0; if(request.method=="POST"){cell.sql.run("UPDATE doc SET body=body||' '");return new Response()}
  for(let i=0;i<1000;i++){ cell.memo("doc",()=>(loads++,JSON.parse(cell.sql.get("SELECT body FROM doc").body))); for(const e=performance.now()+1;performance.now()<e;); }
  return Response.json({loads,ms:Date.now()-t,pid:process.pid}) }}''')
c=Cluster(18100,'--hosts','1'); c.fleet(d,limits={'cores':2}); assert c.req('POST','/a/')[0]==200
time.sleep(1); out=pmap(lambda p:c.req('GET',p)[:2],['/a/','/a/'],1 if CONTROL else 2)
print(c.cli('logs','notes').stdout[-1500:])
verdict(all(s==200 and json.loads(b)['loads']<5 for s,b in out),f'{out}')
