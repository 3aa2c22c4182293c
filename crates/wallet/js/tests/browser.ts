import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { barePage, fundedTab, holdLock, listen, openTab, pay, spendable } from "./chromium.js";
import { tally as command, fund, gateways, network, newPath, newWallet, received, until } from "./network.js";
import { Proxies } from "./proxies.js";

test("the example's download is at most 2 MB gzipped", (t) => {
  const sizes = readdirSync("dist/assets").map((it) => gzipSync(readFileSync(`dist/assets/${it}`)).length);
  const bytes = sizes.reduce((sum, it) => sum + it);
  t.diagnostic(`${bytes} bytes`);
  assert(bytes > 500_000 && bytes <= 2_000_000);
});

test("a page pays once, hears of money, checks a receipt and restores, and its proxy reads none of it", async () => {
  const [{ urls, passed }, shop] = [await Proxies.start(), await newWallet()];
  const [{ page, address, phrase }, to] = [await fundedTab({ urls }), await shop.address()];
  const first = await pay(page, "tea", to, 7n);
  assert.deepEqual(await pay(page, "tea", to, 7n), { ...first, repeat: true });
  assert.deepEqual(await received(shop), [7n]);
  await listen(page);
  await fund(address, 5n);
  await until(() => page.evaluate(() => events.some((it) => it.type === "money" && it.amount === 5n)));
  const check = { network, urls, to };
  const proved = await page.evaluate(async (it) => tally.verifyReceipt(await wallet.receipt("tea"), it), check);
  assert.deepEqual([proved.amount, proved.readable], [7n, true]);

  await page.evaluate(
    async (options) => {
      await wallet.close();
      globalThis.wallet = await tally.restoreWallet("restored", options);
    },
    { network, phrase, urls },
  );
  assert.equal(await spendable(page), 998n);
  assert.equal((await pay(page, "tea", to, 7n)).repeat, true);
  const seen = Buffer.concat(passed.map((it) => it.bytes));
  assert(seen.includes("POST /call") && seen.includes("GET /session") && !seen.includes("OPTIONS"));
  for (const secret of ["tea for two", proved.payer, proved.transaction]) {
    assert(!seen.includes(secret) && (secret.includes(" ") || !seen.includes(Buffer.from(secret, "hex"))));
  }
  await page.close();
});

test("on an open page a payment takes one round trip", async () => {
  const [proxies, shop] = [await Proxies.start(), await newWallet()];
  const [{ page }, to] = [await fundedTab({ urls: proxies.urls }), await shop.address()];
  await listen(page);
  await spendable(page);
  proxies.hold("down");
  const paid = pay(page, "tea", to, 7n);
  await until(async () => (await received(shop)).length > 0);
  proxies.hold("up");
  proxies.release("down");
  assert.equal((await paid).repeat, false);
  await page.close();
});

test("a wallet's file moves to the command line and back, under its passphrase", async () => {
  const [{ page }, to] = [await fundedTab({ passphrase: "right" }), await (await newWallet()).address()];
  await pay(page, "here", to, 1n);
  const [file, secret] = [newPath(), newPath()];
  writeFileSync(file, await page.evaluate(() => wallet.export()));
  writeFileSync(secret, "right");
  const payThere = (...words: string[]) =>
    command("wallet", "-w", file, "--passphrase-file", secret, "pay", to, ...words);
  assert.match(await payThere("1", "--key", "here", "--memo", "tea for two"), /repeat/);
  await payThere("2", "--key", "there", "--memo", "tea for two");

  const bring = (bytes: Uint8Array, passphrase: string) =>
    page.evaluate(
      async ({ bytes, passphrase }) => {
        globalThis.wallet = await tally.importWallet("brought", bytes, { passphrase });
      },
      { bytes, passphrase },
    );
  const bytes = new Uint8Array(readFileSync(file));
  await assert.rejects(bring(bytes, "wrong"), /passphrase/);
  await assert.rejects(bring(new Uint8Array(8192).fill(7), "right"), /WalletError/);
  await bring(bytes, "right");
  await assert.rejects(bring(bytes, "right"), /exists/);
  await assert.rejects(openTab("brought", { passphrase: "wrong" }), /passphrase/);
  assert.equal((await pay(page, "there", to, 2n)).repeat, true);
  await pay(page, "back", to, 4n);
  assert.equal(await spendable(page), 993n);
  await page.close();
});

test("with no lasting storage it refuses to open, and says why", async () => {
  const page = await barePage();
  const make = () =>
    page.evaluate(async (network) => tally.createWallet("none", { network, phrase: await tally.newPhrase() }), network);
  // As when the user has blocked site data. The worker is held back until it has lost its storage.
  const release = await holdLock(page, "none");
  const [worker, made] = [page.waitForEvent("worker"), assert.rejects(make(), /no lasting storage.*SecurityError/)];
  await (await worker).evaluate(() => {
    navigator.storage.getDirectory = () => Promise.reject(new DOMException("denied", "SecurityError"));
  });
  await release();
  await made;
  await page.evaluate(() => Object.defineProperty(navigator, "storage", { value: undefined }));
  await assert.rejects(make(), /no lasting storage/);
  await page.close();
});

test("a gateway refuses what is not one whole request, and tells any page so", async () => {
  const part = (index: number, count: number) => [0, 14, 1, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, index, count, 0];
  const post = async (bytes: number[], path = "call") => {
    const answer = await fetch(`http://${gateways[0]}/${path}`, { method: "POST", body: new Uint8Array(bytes) });
    assert.equal(answer.headers.get("access-control-allow-origin"), "*");
    return [answer.status, new Uint8Array(await answer.arrayBuffer())[2]];
  };
  assert.deepEqual(await post(part(0, 1)), [200, 5], "junk is sent to a session");
  for (const bad of [[], [0], part(0, 2), [...part(1, 2), ...part(0, 2)], [...part(0, 1), 0], [255, 255, 1]]) {
    assert.deepEqual(await post(bad), [400, undefined]);
  }
  assert.deepEqual(await post(Array(5000).fill(0)), [413, undefined]);
  assert.deepEqual(await post([], "other"), [404, undefined]);
  assert.equal((await fetch(`http://${gateways[0]}/session`)).status, 400);
});

test("a page takes the client.json of earlier releases as it is", async () => {
  const page = await barePage();
  for (const name of ["client-1.json", "client-5.json"]) {
    const address = page.evaluate(
      async ({ name, network }) => {
        return (await tally.createWallet(name, { network, phrase: await tally.newPhrase() })).address();
      },
      { name, network: readFileSync(name, "utf8") },
    );
    assert.match(await address, /^tally1/);
  }
  await page.close();
});
