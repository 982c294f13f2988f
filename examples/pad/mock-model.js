// Stands in for a language model: it takes a prompt as plain text, and streams a text back, a word at a time.
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

createServer(async (request, answer) => {
  const words = (await text(request).catch(() => "")).split(/\s+/).length;
  for (const word of `I am only a mock, but I can count: your question and your document have ${words} words.`.split(" ")) {
    answer.write(word + " ");
    await sleep(200);
  }
  answer.end();
}).listen(8090, "127.0.0.2");
