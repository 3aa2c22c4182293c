// Serves the app, with its network's `client.json` and a tap of test money. The tap is a wallet in Node.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { text } from "node:stream/consumers";
import { openWallet } from "tally-wallet";
import { defineConfig, type PreviewServer, type ViteDevServer } from "vite";

const TEST_MONEY = 2500n;

function serveNetwork({ middlewares }: PreviewServer | ViteDevServer): void {
  const { TALLY_NETWORK, TALLY_WALLET = "" } = process.env;
  let tap: ReturnType<typeof openWallet> | undefined;
  middlewares.use("/client.json", (_, answer) => answer.end(readFileSync(`${TALLY_NETWORK}/client.json`)));
  middlewares.use("/test-money", async (request, answer) => {
    try {
      tap ??= openWallet(TALLY_WALLET);
      const wallet = await tap;
      if (!wallet) throw new Error("TALLY_WALLET names no wallet");
      await wallet.pay({ key: randomUUID(), to: await text(request), amount: TEST_MONEY, memo: "Test money" });
      answer.end();
    } catch (error) {
      answer.writeHead(503).end(String(error));
    }
  });
}

/** Whoever can run a script on this origin can take the keys. */
const POLICY = [
  "default-src 'self'",
  "script-src 'self' 'wasm-unsafe-eval'",
  "connect-src 'self' http://127.0.0.1:* ws://127.0.0.1:*",
  "img-src 'self' data:",
  "frame-ancestors 'none'",
];

export default defineConfig({
  plugins: [{ name: "network", configureServer: serveNetwork, configurePreviewServer: serveNetwork }],
  optimizeDeps: { exclude: ["tally-wallet"] },
  preview: { host: "127.0.0.1", headers: { "Content-Security-Policy": POLICY.join("; ") } },
});
