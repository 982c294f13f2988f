import type { App } from "sluice";
import release from "./release.json";

/** Makes a bad release, or one with further migrations, as release.json says. The faults are those of examples/notes. */
export function asReleased(app: App): App {
  const broken = (): Response => new Response("this release is broken on purpose", { status: 500, headers: { "Notes-Version": release.version } });
  const faults: Record<string, Pick<App, "fetch">> = {
    errors: { fetch: broken },
    writes: { fetch: (request, cell) => (request.method === "POST" ? broken() : app.fetch(request, cell)) },
    overwrite: {
      fetch(request, cell) {
        if (request.method === "POST") {
          cell.sql.run("UPDATE notes SET text = ''");
        }
        return app.fetch(request, cell);
      },
    },
    crash: {
      fetch() {
        process.kill(process.pid, "SIGKILL");
        return broken();
      },
    },
  };
  return { ...app, ...faults[release.fault], migrations: [...(app.migrations ?? []), ...release.migrations] };
}
