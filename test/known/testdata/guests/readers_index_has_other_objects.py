#!/usr/bin/env python3
"""Read-only requests find a row through an index memo, and its place in the list memo that the index was built from. Nothing is written. CONTROL=1: one at a time."""
from rig import *
import collections
d=tsapp('''const list=cell=>cell.memo("list",()=>cell.sql.all("SELECT * FROM a")), byName=cell=>cell.memo("byName",()=>new Map(list(cell).map(a=>[a.name,a])));
export default { readOnly:["GET"], migrations:["CREATE TABLE a (name); INSERT INTO a VALUES ('ada')"],
 fetch(request,cell){ if(request.method=="POST"){cell.sql.run("INSERT INTO a VALUES ('bo')");return new Response()}
  const all=list(cell), place=request.url.endsWith("place")?all.indexOf(byName(cell).get("bo")):1; for(const e=performance.now()+30;performance.now()<e;);
  return Response.json(place) }}''')
c=Cluster(18100,'--hosts','1'); c.fleet(d,limits={'cores':2}); assert c.req('POST','/a/')[0]==200
time.sleep(1); out=collections.Counter(pmap(lambda p:c.req('GET',p)[:2],['/a/place','/a/list','/a/list']*50,1 if CONTROL else 4))
verdict(set(out)=={(200,b'1')},f'{dict(out)}')
