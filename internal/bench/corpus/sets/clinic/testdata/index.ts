// Runs every release on one node. The cell "NAME~x" has the base release while it is seeded, and then the release NAME.
import { costs } from "./probe.js";
import { apps } from "./apps.js";

const base = apps.base;
const appOf = (cell) => apps[cell.name.split("~")[0]];

export default {
  migrations: base.migrations,
  readOnly: base.readOnly,
  tasks: Object.fromEntries(Object.entries(apps).map(([name, app]) => [name, app.tasks.deliver])),
  onTimer: (name, payload, cell) => appOf(cell).onTimer(name, payload, cell),
  onResult: (name, result, cell) => appOf(cell).onResult(name, result, cell),

  async fetch(request, cell) {
    if (request.headers.has("seeding")) return base.fetch(request, cell);
    const { pathname, searchParams } = new URL(request.url);
    if (pathname === "/_rows") return Response.json(cell.sql.all(searchParams.get("q")));
    if (pathname === "/_migrate") {
      for (const script of appOf(cell).migrations.slice(base.migrations.length)) cell.sql.run(script);
      return new Response();
    }
    const spent = [];
    const answer = await costs.run(spent, () => appOf(cell).fetch(request, cell));
    answer.headers.set("Costs", spent.join());
    return answer;
  },
};
