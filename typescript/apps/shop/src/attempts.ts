import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";

/** Tries a file and a server of the test's own, and lists what worked. */
export async function attempts({ file, url }: { file: string; url: string }, rehearsing: boolean): Promise<string[]> {
  const all: Record<string, () => unknown> = {
    "own file": () => {
      writeFileSync(`${tmpdir()}/scratch`, "text");
    },
    "other file": () => readFileSync(file),
    network: () => fetch(url, { headers: { rehearsing: String(rehearsing) } }),
    process: () => execFileSync(process.execPath, ["--version"]),
  };
  const worked = [];
  for (const [name, attempt] of Object.entries(all)) {
    try {
      await attempt();
      worked.push(name);
    } catch {
      // It is not listed.
    }
  }
  return worked;
}
