// Each cell has one agent, which runs the AI SDK's own loop against the model at MODEL_URL.
//
//   POST /start, /approve, /cancel
//   GET  /state, /notes, /output
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { generateText, stepCountIs, tool, wrapLanguageModel } from "ai";
import { SluiceError, type App, type Run } from "sluice";
import { z } from "zod";

const provider = createOpenAICompatible({ name: "mock", baseURL: process.env.MODEL_URL ?? "" });

/** Makes each call of the model a step. */
const modelOf = (run: Run) =>
  wrapLanguageModel({
    model: provider("mock"),
    middleware: {
      specificationVersion: "v3",
      wrapGenerate: ({ model, params }) =>
        run.step("model", async ({ idempotencyKey, abortSignal }) => {
          await run.write("thinking");
          return model.doGenerate({ ...params, abortSignal, headers: { ...params.headers, "Idempotency-Key": idempotencyKey } });
        }),
    },
  });

async function agent(run: Run, prompt: string): Promise<void> {
  const note = tool({
    inputSchema: z.object({ text: z.string() }),
    execute: ({ text }) => run.transact("note", (cell) => cell.sql.run("INSERT INTO notes VALUES (?)", text).changes),
  });
  const { text } = await generateText({ model: modelOf(run), prompt, tools: { note }, stopWhen: stepCountIs(20) });
  await run.write(text);
  const codeOf = (error: unknown) => (error instanceof SluiceError ? `${error.code}: ${error.message}` : "another error");
  await run.write(await run.step("nest", () => run.sleep("inside", 1)).then(String, codeOf));
  await run.write(await run.waitFor("nothing", { timeout: 1 }).then(String, codeOf));
  try {
    const { by } = await run.waitFor<{ by: string }>("approval");
    await run.write(`approved by ${by}`);
  } finally {
    await run.transact("end", (cell) => cell.sql.run("INSERT INTO notes VALUES ('end')").changes);
  }
}

export default {
  migrations: ["CREATE TABLE notes (text)"],
  runs: { agent },
  fetch(request, cell) {
    switch (new URL(request.url).pathname) {
      case "/start":
        cell.startRun("job", agent, cell.name);
        break;
      case "/approve":
        cell.signalRun("job", "approval", { by: "ada" });
        break;
      case "/cancel":
        cell.cancelRun("job");
        break;
      case "/output":
        cell.followRun("job", { after: request.headers.get("Last-Event-ID") });
        break;
      case "/notes":
        return new Response(cell.sql.get<{ texts: string }>("SELECT group_concat(text, ' ') AS texts FROM notes")?.texts);
      default:
        return new Response(cell.runState("job") ?? "none");
    }
    return new Response();
  },
} satisfies App;
