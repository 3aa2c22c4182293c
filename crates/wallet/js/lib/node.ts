// The package in Node, on the native library.

import { existsSync } from "node:fs";
import { createRequire } from "node:module";
import { apiOf } from "./api.js";
import { decode, encode, type Host, LISTEN, pump, unknown } from "./host.js";
import { WalletError, type WalletEvent } from "./types.js";

export * from "./types.js";
export type { Wallet } from "./wallet.js";

const addon: { Host: new () => { call(call: string): Promise<string> } } = createRequire(import.meta.url)(
  `./tally-${process.platform}-${process.arch}.node`,
);

class NativeHost implements Host {
  readonly #native = new addon.Host();

  /** The addon rejects only after a panic. */
  #send = (call: string) => this.#native.call(call).catch((why) => Promise.reject(unknown(String(why))));

  async call(call: object): Promise<unknown> {
    if ("browser" in call) throw new WalletError("invalid", "invalid", "in Node a wallet is a file: copy that");
    return decode(await this.#send(encode(call)));
  }

  async listen(hear: (event: WalletEvent) => void): Promise<void> {
    decode(await this.#send(LISTEN));
    void pump(this.#send, (answer) => (decode(answer) as WalletEvent[]).forEach(hear));
  }

  async close(): Promise<void> {
    await this.call({ close: {} });
  }
}

export const { newPhrase, createWallet, restoreWallet, openWallet, importWallet, parseRequest, verifyReceipt } = apiOf({
  host: (file) => ({ host: new NativeHost(), file }),
  exists: async (_, file) => existsSync(file),
  call: (call) => new NativeHost().call(call),
});
