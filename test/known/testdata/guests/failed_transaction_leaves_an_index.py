#!/usr/bin/env python3
"""A transactionSync asks for the accounts, takes 500 from one, finds it overdrawn and throws. The handler then calls `memo` again, as typescript.md says, and takes a fee of 1 through an index
that an earlier request built. The index closes over the accounts. CONTROL=1: its load asks for them."""
from rig import *
d=tsapp('''const byId=cell=>cell.memo("byId",()=>new Map(cell.sql.all("SELECT * FROM a").map(a=>[a.id,a]))), index=all=>new Map([...all.values()].map(a=>[a.name,a]));
const byName=cell=>{ %s };
export default { migrations:["CREATE TABLE a (id,name,balance); INSERT INTO a VALUES (1,'ada',100)"],
 fetch(request,cell){ const save=a=>cell.sql.run("UPDATE a SET balance=?",a.balance);
  if(request.url.endsWith("pay")) try{ cell.transactionSync(()=>{ const a=byId(cell).get(1); a.balance-=500; if(a.balance<0)throw new Error("overdrawn"); save(a) }) }catch{}
  const a=byName(cell).get("ada"); a.balance-=1; save(a); return Response.json(cell.sql.get("SELECT balance FROM a").balance) }}'''
 %('return cell.memo("byName",()=>index(byId(cell)))' if CONTROL else 'const all=byId(cell); return cell.memo("byName",()=>index(all))'))
c=Cluster(18100,'--hosts','1'); c.fleet(d); out=[c.req('POST','/a/'+p)[:2] for p in ('fee','pay')]
verdict(out[1]==(200,b'98'),f'{out}; right is 99, 98')
