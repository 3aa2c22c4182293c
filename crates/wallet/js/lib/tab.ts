// One tab's way to a wallet. `messages.ts` says how tabs share it.

import { decode, encode, type Host, LISTEN, unknown } from "./host.js";
import { type Message, type Order, sharedName } from "./messages.js";
import { noStorage } from "./storage.js";
import { WalletError, type WalletEvent } from "./types.js";

const ASK_EVERY_MS = 1000;
/** Questions are counted, and not time, so that a sleep ends no call. */
const MOST_UNANSWERED = 15;
/** A call that has outlived so many leaders may be what ends them. */
const MOST_LEADERS = 4;
const STOP_WAIT_MS = 2000;

interface Pending {
  call: string;
  givenAt: number;
  /** How many more leaders may be given it. */
  sends: number;
  resolve(answer: string): void;
  reject(error: WalletError): void;
}

export class Tab implements Host {
  readonly #channel: BroadcastChannel;
  readonly #pending = new Map<string, Pending>();
  readonly #closed = new AbortController();
  readonly #asker = setInterval(() => this.#ask(), ASK_EVERY_MS);
  /** What brings a new leader to where the last one was. */
  readonly #setup: string[] = [];
  #worker?: Worker;
  #needsWorker = false;
  #leader?: string;
  #unanswered = 0;
  #hear?: (event: WalletEvent) => void;

  constructor(
    readonly name: string,
    readonly urls?: Record<string, string>,
  ) {
    if (!navigator.locks || !navigator.storage?.getDirectory) {
      clearInterval(this.#asker);
      throw noStorage("the browser offers no private file system here");
    }
    this.#channel = new BroadcastChannel(sharedName(name));
    this.#channel.onmessage = ({ data }) => this.#receive(data);
    const on = (target: EventTarget, types: string[], act: () => void) => {
      for (const type of types) target.addEventListener(type, act, { signal: this.#closed.signal, capture: true });
    };
    // A frozen worker would keep the lock. Ending it is a crash, which the wallet is made to survive.
    on(window, ["pagehide", "freeze"], () => this.#endWorker());
    on(window, ["pageshow", "resume"], () => this.#startWorker());
    on(window, ["online", "visibilitychange"], () => {
      if (this.#setup.length > 0 && !document.hidden) this.#tell(encode({ wallet: { woke: {} } }));
    });
    this.#startWorker();
  }

  async call(call: object, mayRepeat = true): Promise<unknown> {
    const value = decode(await this.#send(encode(call), mayRepeat));
    if ("open" in call) this.#setup.push(encode({ open: { ...(call.open as object), account: undefined } }));
    return value;
  }

  async listen(hear: (event: WalletEvent) => void): Promise<void> {
    this.#hear = hear;
    decode(await this.#send(LISTEN, true));
    this.#setup.push(LISTEN);
  }

  async close(): Promise<void> {
    if (this.#closed.signal.aborted) return;
    this.#closed.abort();
    clearInterval(this.#asker);
    this.#channel.close();
    this.#failAll(unknown("the wallet was closed"));
    const worker = this.#worker;
    if (!worker) return;
    await new Promise((done) => {
      worker.onmessage = worker.onerror = done;
      worker.postMessage({ type: "stop" } satisfies Order);
      setTimeout(done, STOP_WAIT_MS);
    });
    this.#endWorker();
  }

  #startWorker(): void {
    this.#post({ type: "who" });
    if (this.#worker) return;
    this.#worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    this.#worker.onmessage = ({ data: why }) => this.#failAll(new WalletError("storage", "storage", why));
    // The next question starts another.
    this.#worker.onerror = () => {
      this.#endWorker();
      this.#needsWorker = true;
    };
    this.#worker.postMessage({ type: "start", name: this.name } satisfies Order);
  }

  #endWorker(): void {
    this.#worker?.terminate();
    this.#worker = undefined;
    this.#needsWorker = false;
  }

  #ask(): void {
    if (this.#needsWorker) {
      this.#needsWorker = false;
      this.#startWorker();
    }
    if (this.#pending.size === 0) return;
    this.#post({ type: "who" });
    if (++this.#unanswered <= MOST_UNANSWERED) return;
    this.#failAll(unknown("the wallet's worker does not answer: it did not load, or another tab that has it is stuck"));
  }

  #send(call: string, mayRepeat: boolean): Promise<string> {
    if (this.#closed.signal.aborted) throw new WalletError("storage", "unavailable", "the wallet is closed");
    return new Promise((resolve, reject) => {
      const id = crypto.randomUUID();
      const pending = { call, givenAt: Date.now(), sends: mayRepeat ? MOST_LEADERS : 1, resolve, reject };
      this.#pending.set(id, pending);
      if (this.#leader) this.#offer(id, pending);
    });
  }

  #offer(id: string, pending: Pending): void {
    if (pending.sends-- > 0) {
      // After a freeze or a sleep, a payment that no leader has stored must not begin anew.
      this.#tell(pending.call, id, Date.now() - pending.givenAt);
    } else {
      this.#pending.delete(id);
      pending.reject(unknown("the tab that had the wallet has gone"));
    }
  }

  #tell(call: string, id = "", waitedMs = 0): void {
    if (this.#leader) this.#post({ type: "call", leader: this.#leader, id, call, waitedMs, urls: this.urls });
  }

  #post(message: Message): void {
    this.#channel.postMessage(message);
  }

  #receive(message: Message): void {
    if (message.type === "answer") {
      this.#pending.get(message.id)?.resolve(message.answer);
      this.#pending.delete(message.id);
    } else if (message.type === "events") {
      for (const event of decode(message.answer) as WalletEvent[]) this.#hear?.(event);
    } else if (message.type === "leads") {
      this.#unanswered = 0;
      if (message.leader === this.#leader) return;
      this.#leader = message.leader;
      for (const call of this.#setup) this.#tell(call);
      for (const [id, pending] of this.#pending) this.#offer(id, pending);
      // The last leader's events may be lost.
      this.#hear?.({ type: "changed" });
    }
  }

  #failAll(error: WalletError): void {
    for (const pending of this.#pending.values()) pending.reject(error);
    this.#pending.clear();
    this.#unanswered = 0;
  }
}
