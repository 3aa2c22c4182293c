// The package's functions, for either platform.

import type { Host } from "./host.js";
import type * as T from "./types.js";
import { Wallet } from "./wallet.js";

export interface Platform {
  /** The host of the wallet with that name, and what it calls its file. */
  host(name: string, urls?: Record<string, string>): { host: Host; file: string };
  exists(host: Host, file: string): Promise<boolean>;
  /** A call that needs no wallet. */
  call(call: object, urls?: Record<string, string>): Promise<unknown>;
}

/** A wallet's `name` is the path of its file in Node, and any name in a browser. */
export interface Api {
  /** A new recovery phrase of 24 words. Have the user save it: no wallet stores it. */
  newPhrase(): Promise<string>;
  /** Makes the wallet of a new account, without using the network. */
  createWallet(name: string, options: T.AccountOptions): Promise<Wallet>;
  /** Makes the wallet of an existing account, with its balance, history and notes. */
  restoreWallet(name: string, options: T.AccountOptions): Promise<Wallet>;
  /** Gives `null` if there is none. Opening a wallet resumes the payments that it had not finished. */
  openWallet(name: string, options?: T.OpenOptions): Promise<Wallet | null>;
  /** In a browser: stores a file from the command line or from `export` under a free name, and opens it. */
  importWallet(name: string, file: Uint8Array, options?: T.OpenOptions): Promise<Wallet>;
  /** Reads a `tally:` URI or a bare address. */
  parseRequest(uri: string): Promise<T.ParsedRequest>;
  verifyReceipt(receipt: string, check: T.ReceiptCheck): Promise<T.ProvedPayment>;
}

export function apiOf(platform: Platform): Api {
  type First = (host: Host, file: string) => Promise<unknown>;

  /** It gives `null` if `first` gives `false`. */
  async function open(name: string, options: T.OpenOptions, account?: object, first?: First) {
    const { passphrase, giveUpSeconds, timeoutSeconds, urls } = options;
    const { host, file } = platform.host(name, urls);
    let wallet: Wallet | null = null;
    try {
      if ((await first?.(host, file)) === false) return null;
      await host.call({ open: { file, passphrase, giveUpSeconds, timeoutSeconds, account } });
      wallet = new Wallet(host);
      return wallet;
    } finally {
      if (!wallet) await host.close();
    }
  }

  const make = (restore: boolean) => async (name: string, options: T.AccountOptions) =>
    (await open(name, options, { network: options.network, phrase: options.phrase, restore })) as Wallet;

  return {
    newPhrase: async () => (await platform.call({ newPhrase: {} })) as string,
    createWallet: make(false),
    restoreWallet: make(true),
    openWallet: (name, options = {}) => open(name, options, undefined, platform.exists),
    async importWallet(name, contents, options = {}) {
      const bytes = Array.from(contents, (it) => it.toString(16).padStart(2, "0")).join("");
      const store: First = (host, file) =>
        host.call({ browser: { import: { file, bytes, passphrase: options.passphrase } } });
      return (await open(name, options, undefined, store)) as Wallet;
    },
    parseRequest: async (uri) => (await platform.call({ parseRequest: { uri } })) as T.ParsedRequest,
    verifyReceipt: async (receipt, { urls, ...check }) =>
      (await platform.call({ verifyReceipt: { ...check, receipt } }, urls)) as T.ProvedPayment,
  };
}
