// What useChat does in a page, without React.
import { AbstractChat, DefaultChatTransport, isToolUIPart, type ChatState, type UIMessage } from "ai";

function stateThatTells(changed: (message: UIMessage) => void): ChatState<UIMessage> {
  return {
    status: "ready",
    error: undefined,
    messages: [],
    pushMessage(message) {
      this.messages.push(message);
    },
    popMessage() {
      this.messages.pop();
    },
    replaceMessage(index, message) {
      changed((this.messages[index] = message));
    },
    snapshot: (thing) => structuredClone(thing),
  };
}

export class Page extends AbstractChat<UIMessage> {
  /** The longest wait for a word that was said later than any before. */
  longestStall = 0;
  newestWord = 0;
  #heard: number | undefined;

  constructor(api: string) {
    super({
      transport: new DefaultChatTransport({ api }),
      state: stateThatTells((message) => {
        this.#hear(message);
      }),
    });
  }

  #hear({ parts }: UIMessage): void {
    const last = parts.at(-1);
    const said = Number(last?.type === "text" ? /@(\d+) $/.exec(last.text.slice(-20))?.[1] : 0);
    if (said > this.newestWord) {
      const now = performance.now();
      [this.longestStall, this.newestWord, this.#heard] = [Math.max(this.longestStall, now - (this.#heard ?? now)), said, now];
    }
  }

  /** The client takes the event "restart" for an error. It then reads the answer again, which no longer has the chunks that were taken back. */
  async follow(first: Promise<void>): Promise<void> {
    await first;
    for (let left = 3; this.status === "error" && left > 0; left--) {
      await this.resumeStream();
    }
    if (this.error) {
      throw this.error;
    }
  }

  get isAsked(): boolean {
    return this.lastMessage?.parts.some((part) => part.type === "tool-ask" && part.state === "input-available") ?? false;
  }

  /** Has the words and the tools' results of all answers. */
  get shown(): unknown[] {
    return this.messages
      .flatMap(({ role, parts }) => (role === "assistant" ? parts : []))
      .flatMap((part) => (part.type === "text" ? [part.text.replace(/@\d+/g, "")] : isToolUIPart(part) ? [part.output] : []));
  }
}
