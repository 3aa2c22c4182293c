// The package in a browser.

import { apiOf } from "./api.js";
import { decode, encode } from "./host.js";
import { load, useUrls } from "./module.js";
import { Tab } from "./tab.js";
import { BROWSER_FILE } from "./wallet.js";

export * from "./types.js";
export type { Wallet } from "./wallet.js";

export const { newPhrase, createWallet, restoreWallet, openWallet, importWallet, parseRequest, verifyReceipt } = apiOf({
  host: (name, urls) => ({ host: new Tab(name, urls), file: BROWSER_FILE }),
  exists: async (host, file) => (await host.call({ browser: { exists: { file } } })) as boolean,
  async call(call, urls) {
    useUrls(urls);
    return decode(await (await load()).call(encode(call), 0));
  },
});
