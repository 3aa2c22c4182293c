// Pages that have the packed package, as Vite has built it.

import { randomUUID } from "node:crypto";
import { mkdirSync, writeFileSync } from "node:fs";
import { type BrowserContext, chromium, type Page } from "playwright-core";
import type * as Tally from "tally-wallet";
import { build, preview } from "vite";
import { cleanups, fund, network, newPath } from "./network.js";

declare global {
  const tally: typeof Tally;
  var wallet: Tally.Wallet;
  var events: Tally.WalletEvent[];
}

export async function launch(profile = newPath()): Promise<BrowserContext> {
  const context = await chromium.launchPersistentContext(profile, {
    executablePath: process.env.CHROMIUM,
    args: ["--disable-gpu", "--disable-quic"],
    viewport: { width: 390, height: 720 },
  });
  context.setDefaultTimeout(60_000);
  cleanups.push(() => context.close());
  return context;
}

async function serve(): Promise<string> {
  mkdirSync("bare");
  writeFileSync("bare/index.html", '<link rel="icon" href="data:,"><script type="module" src="main.js"></script>');
  writeFileSync("bare/main.js", 'import * as tally from "tally-wallet"; globalThis.tally = tally;');
  await build({ root: "bare", logLevel: "warn", build: { outDir: "../dist/bare", emptyOutDir: true }, base: "/bare/" });
  const server = await preview({ preview: { port: 0 }, logLevel: "warn" });
  cleanups.push(() => server.close());
  return server.resolvedUrls?.local[0] ?? "";
}

/** The example is at its root. */
export const site = await serve();
export const browser = await launch();

export async function barePage(context = browser): Promise<Page> {
  const page = await context.newPage();
  page.on("pageerror", (error) => console.error(error));
  await page.goto(`${site}bare/`);
  return page;
}

export async function openTab(name: string, options: Tally.OpenOptions = {}, context = browser): Promise<Page> {
  const page = await barePage(context);
  await page.evaluate(
    async ({ name, options }) => {
      globalThis.wallet = (await tally.openWallet(name, options)) as Tally.Wallet;
    },
    { name, options },
  );
  return page;
}

/** A page whose `wallet` is new, and has 1,000 in its account. */
export async function fundedTab(options: Tally.OpenOptions = {}, context = browser) {
  const [page, name] = [await barePage(context), randomUUID()];
  const { address, phrase } = await page.evaluate(
    async ({ name, options }) => {
      const phrase = await tally.newPhrase();
      globalThis.wallet = await tally.createWallet(name, { ...options, phrase });
      return { address: await wallet.address(), phrase };
    },
    { name, options: { ...options, network } },
  );
  await fund(address, 1000n);
  await page.evaluate(() => wallet.claim());
  return { page, name, address, phrase };
}

export const pay = (page: Page, key: string, to: string, amount: bigint) =>
  page.evaluate((it) => wallet.pay(it), { key, to, amount, memo: "tea for two" });

export const spendable = (page: Page) => page.evaluate(async () => (await wallet.sync()).spendable);

export const listen = (page: Page) =>
  page.evaluate(async () => {
    globalThis.events = [];
    await wallet.listen((it) => events.push(it));
  });

/** Ends the tab's process, so that none of its handlers runs. */
export async function crash(page: Page): Promise<void> {
  const crashed = page.waitForEvent("crash");
  (await page.context().newCDPSession(page)).send("Page.crash").catch(() => {});
  await crashed;
  await page.close();
}

/** Keeps any worker from leading that wallet, until the function that it gives is called. */
export async function holdLock(page: Page, name: string): Promise<() => Promise<unknown>> {
  const lock = await page.evaluateHandle(
    (name) =>
      new Promise<{ release(): void }>((held) =>
        navigator.locks.request(name, () => new Promise<void>((release) => held({ release }))),
      ),
    `tally-wallet/1/${name}`,
  );
  return () => lock.evaluate((it) => it.release());
}
