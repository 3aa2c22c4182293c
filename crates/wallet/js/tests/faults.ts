import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { barePage, crash, fundedTab, holdLock, listen, openTab, pay, spendable } from "./chromium.js";
import { fund, network, newWallet, nodes, processOf, received, until } from "./network.js";
import { Proxies } from "./proxies.js";

/**
 * Has the tab's worker hang before that step on its disk, counted from 1, and resolves when it does. Each flush
 * and truncation is a step, and so is the first write and every eighth after either.
 */
async function hangAt(page: Page, step: number): Promise<{ hung: Promise<unknown> }> {
  await page.workers()[0]?.evaluate((step) => {
    const handles = Reflect.get(globalThis, "FileSystemSyncAccessHandle").prototype;
    const channel = new BroadcastChannel("hung");
    let writes = 0;
    for (const name of ["write", "flush", "truncate"]) {
      const real = handles[name];
      handles[name] = function (...values: unknown[]) {
        writes = name === "write" ? writes + 1 : 0;
        if ((writes === 0 || writes % 8 === 1) && --step === 0) {
          channel.postMessage(null);
          for (;;);
        }
        return real.apply(this, values);
      };
    }
  }, step);
  const heard = await page.evaluateHandle(() => [new Promise((it) => (new BroadcastChannel("hung").onmessage = it))]);
  return { hung: heard.evaluate(async ([it]) => void (await it)) };
}

/** Whether `work` has met the hang before it ended. The tab is killed either way. */
async function killAt(page: Page, step: number, work: () => Promise<unknown>): Promise<boolean> {
  const { hung } = await hangAt(page, step);
  const hasHung = await Promise.race([hung.then(() => true), work().then(() => false)]);
  await crash(page);
  return hasHung;
}

test("a tab that is killed at any step of a payment pays once", async (t) => {
  const shop = await newWallet();
  let [{ page, name }, steps] = [await fundedTab(), 0];
  const to = await shop.address();
  for (let hasHung = true; hasHung;) {
    const [key, amount] = [`step-${++steps}`, BigInt(steps)];
    // The balance waits for the write that follows the receipt.
    hasHung = await killAt(page, steps, () =>
      pay(page, key, to, amount).then(() => page.evaluate(() => wallet.balance())),
    );
    page = await openTab(name);
    await pay(page, key, to, amount);
  }
  t.diagnostic(`${steps} steps`);
  assert(steps > 10);
  const amounts = Array.from({ length: steps }, (_, it) => BigInt(it + 1));
  assert.deepEqual(await received(shop), amounts);
  assert.equal(await spendable(page), 1000n - amounts.reduce((sum, it) => sum + it));
  await page.close();
});

test("a tab that is killed before its receipt comes has paid, and the wallet knows so unasked", async () => {
  const [proxies, shop] = [await Proxies.start(), await newWallet()];
  const [{ page, name }, to] = [await fundedTab({ urls: proxies.urls }), await shop.address()];
  await listen(page);
  await spendable(page);
  proxies.hold("down");
  pay(page, "tea", to, 7n).catch(() => {});
  await until(async () => (await received(shop)).length > 0);
  await crash(page);
  const next = await openTab(name);
  await until(() => next.evaluate(async () => (await wallet.history()).entries[0]?.status === "committed"));
  assert.equal((await pay(next, "tea", to, 7n)).repeat, true);
  assert.deepEqual([await received(shop), await spendable(next)], [[7n], 993n]);
  await next.close();
});

test("a payment that is cancelled while the network is away stays unpaid until a new try", async () => {
  const [proxies, shop] = [await Proxies.start(), await newWallet()];
  const [{ page, name }, to] = [await fundedTab({ urls: proxies.urls, timeoutSeconds: 1 }), await shop.address()];
  proxies.hold("up");
  await assert.rejects(pay(page, "tea", to, 7n), /unknown/);
  await assert.rejects(
    page.evaluate(() => wallet.cancel("tea")),
    /unknown/,
  );
  await crash(page);
  const next = await openTab(name);
  assert.equal(await next.evaluate(() => wallet.cancel("tea")), null);
  proxies.release("up");
  await assert.rejects(pay(next, "tea", to, 7n), /cancelled/);
  assert.deepEqual(await received(shop), []);
  await next.evaluate((it) => wallet.pay(it), { key: "tea", to, amount: 7n, memo: "tea for two", again: true });
  assert.deepEqual(await received(shop), [7n]);
  await next.close();
});

test("tabs share a wallet, and go on when the one that has it closes, freezes or is killed", async () => {
  const [proxies, shop] = [await Proxies.start(), await newWallet()];
  const { urls } = proxies;
  const [first, to] = [await fundedTab({ urls }), await shop.address()];
  let leader = first.page;
  const freeze = async (page: Page) => {
    const session = await page.context().newCDPSession(page);
    await session.send("Emulation.setFocusEmulationEnabled", { enabled: false });
    await session.send("Page.setWebLifecycleState", { state: "frozen" });
  };
  const ends = [(page: Page) => page.evaluate(() => wallet.close()), (page: Page) => page.close(), freeze, crash];
  for (const [index, end] of ends.entries()) {
    const other = await openTab(first.name, { urls });
    await listen(other);
    const both = await Promise.all([leader, other].map((it) => pay(it, `both-${index}`, to, 1n)));
    assert.equal(both[0]?.note, both[1]?.note);
    proxies.hold("down");
    const paid = pay(other, `cut-${index}`, to, 2n);
    await until(() => other.evaluate(async () => (await wallet.balance()).setAside > 0n));
    await end(leader);
    await until(() => other.evaluate(() => wallet.address()));
    proxies.release("down");
    await paid;
    await fund(first.address, BigInt(10 + index));
    await until(() =>
      other.evaluate((sum) => events.some((it) => it.type === "money" && it.amount === sum), BigInt(10 + index)),
    );
    leader = other;
  }
  assert.deepEqual(await received(shop), [1n, 2n, 1n, 2n, 1n, 2n, 1n, 2n]);
  assert.equal(await spendable(leader), 1000n - 12n + 46n);
  await leader.close();
});

test("a date that jumps either way, as after a sleep, gives no wrong answer", async () => {
  const shop = await newWallet();
  let [{ page, name }, to, count] = [await fundedTab(), await shop.address(), 0];
  for (const hours of [8, -8, 24 * 400]) {
    await page.workers()[0]?.evaluate((ms) => {
      const real = Date.now;
      Date.now = () => real() + ms;
    }, hours * 3_600_000);
    await pay(page, `wrong-${hours}`, to, BigInt(++count));
    await crash(page);
    page = await openTab(name);
    await pay(page, `right-${hours}`, to, BigInt(++count));
  }
  assert.deepEqual(await received(shop), [1n, 2n, 3n, 4n, 5n, 6n]);
  await page.close();
});

test("a payment that sleeps past its give-up time before any worker has stored it is not made", async () => {
  const shop = await newWallet();
  const [{ page, name }, to] = [await fundedTab(), await shop.address()];
  const other = await openTab(name);
  const { hung } = await hangAt(page, 1);
  const refused = assert.rejects(pay(other, "tea", to, 7n), /will never commit/);
  await hung;
  await other.evaluate(() => {
    const real = Date.now;
    Date.now = () => real() + 8 * 3_600_000;
  });
  await crash(page);
  await refused;
  assert.deepEqual([await received(shop), await spendable(other)], [[], 1000n]);
  await other.close();
});

test("a tab that is killed while it makes a wallet leaves none, or a whole one", async () => {
  const page = await barePage();
  const options = { network, phrase: await page.evaluate(() => tally.newPhrase()) };
  await page.close();
  let address: string | undefined;
  for (let step = 1, hasHung = true; hasHung; step += 9) {
    const [maker, name] = [await barePage(), `made-${step}`];
    const release = await holdLock(maker, name);
    const make = (page: Page) =>
      page.evaluate(async ({ name, options }) => (await tally.createWallet(name, options)).address(), {
        name,
        options,
      });
    const [worker, made] = [maker.waitForEvent("worker"), make(maker)];
    await worker;
    hasHung = await killAt(maker, step, () => Promise.all([made, release()]));
    const next = await barePage();
    const found = await make(next);
    address ??= found;
    assert.equal(found, address);
    await next.close();
  }
});

test("payments go on through a killed gateway and a killed leader", async () => {
  const [proxies, shop, payer] = [await Proxies.start(), await newWallet(), await newWallet()];
  const [{ page }, to] = [await fundedTab({ urls: proxies.urls }), await shop.address()];
  await fund(await payer.address(), 100n);
  await listen(page);
  const leader = (await nodes()).find((it) => it.leader)?.node ?? "";
  for (const [index, victim] of [undefined, leader].entries()) {
    // It dies with the payment in its hands, or on its way there.
    const [before, key] = [proxies.passed.length, `fault-${index}`];
    const sent = () => proxies.passed.slice(before).find((it) => it.way === "up" && it.bytes.length > 600);
    const paid = Promise.all([pay(page, key, to, 1n), payer.pay({ key, to, amount: 1n })]);
    await until(sent);
    process.kill(processOf(victim ?? `gateway-${sent()?.gateway}`), "SIGKILL");
    await paid;
    await nodes();
  }
  assert.deepEqual([await received(shop), await spendable(page)], [[1n, 1n, 1n, 1n], 998n]);
  await page.close();
});
