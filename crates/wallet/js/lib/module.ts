// Loads the WebAssembly once for each page or worker.

import { Network } from "./network.js";
import { WalletError } from "./types.js";
import init, { call, mount, slotsNeeded, useNetwork } from "./wasm/tally_js.js";

const network = new Network();
let loading: Promise<void> | undefined;

export function useUrls(urls: Record<string, string> = {}): void {
  for (const [address, url] of Object.entries(urls)) network.urls.set(address, url);
}

export async function load() {
  loading ??= init().then(() => useNetwork(network));
  await loading.catch((why) => {
    loading = undefined;
    throw new WalletError("unreachable", "unavailable", `the wallet's code did not load: ${why}`);
  });
  return { call, mount, slotsNeeded };
}
