// Other people's libraries, used as their manuals show: the AI SDK's chat route, and MCP's server with and without sessions.
import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { createMcpHandler, McpServer, WebStandardStreamableHTTPServerTransport } from "@modelcontextprotocol/server";
import { convertToModelMessages, streamText, type UIMessage } from "ai";
import { z } from "zod";
import type { App, Serving } from "sluice";

const model = createOpenAICompatible({ name: "mock", baseURL: process.env.MODEL_URL ?? "http://127.0.0.1:1" })("mock");

async function chat(request: Request): Promise<Response> {
  const { messages } = (await request.json()) as { messages: UIMessage[] };
  return streamText({ model, messages: await convertToModelMessages(messages), abortSignal: request.signal }).toUIMessageStreamResponse();
}

/** A session outlives the request that began it, so its tools find the present one here. */
const serving = new AsyncLocalStorage<Serving>();

function notes(): McpServer {
  const server = new McpServer({ name: "notes", version: "1.0.0" });
  server.registerTool("add", { inputSchema: z.object({ text: z.string() }) }, async ({ text }) => {
    const id = await serving.getStore()?.transact((cell) => cell.sql.run("INSERT INTO notes VALUES (?)", text).lastInsertRowid);
    return { content: [{ type: "text", text: `note ${String(id)} on version ${process.env.VERSION ?? ""}` }] };
  });
  server.registerTool("think", { inputSchema: z.object({ prompt: z.string() }) }, async ({ prompt }) => {
    const stream = streamText({ model, prompt });
    return { content: [{ type: "text", text: await stream.text }] };
  });
  return server;
}

const stateless = createMcpHandler(notes);
const sessions = new Map<string, WebStandardStreamableHTTPServerTransport>();

async function inSession(request: Request, cell: string): Promise<Response> {
  const id = request.headers.get("mcp-session-id");
  if (id !== null) {
    return sessions.get(`${id} ${cell}`)?.handleRequest(request) ?? new Response("no such session", { status: 404 });
  }
  const transport: WebStandardStreamableHTTPServerTransport = new WebStandardStreamableHTTPServerTransport({
    sessionIdGenerator: randomUUID,
    onsessioninitialized: (id) => void sessions.set(`${id} ${cell}`, transport),
    onsessionclosed: (id) => void sessions.delete(`${id} ${cell}`),
  });
  await notes().connect(transport);
  return transport.handleRequest(request);
}

export default {
  migrations: ["CREATE TABLE notes (text TEXT NOT NULL)"],
  fetch: (request, cell) => (request.method === "POST" ? chat(request) : Response.json(cell.sql.all("SELECT text FROM notes"))),
  detached: (request) => ["/chat", "/mcp", "/session"].includes(new URL(request.url).pathname),
  serve: (request, task) =>
    serving.run(task, () => {
      const path = new URL(request.url).pathname;
      return path === "/chat" ? chat(request) : path === "/mcp" ? stateless.fetch(request) : inSession(request, task.name);
    }),
} satisfies App;
