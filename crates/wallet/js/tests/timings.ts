// Times a first load, and a page's payments beside a native wallet's: `check --prepared tests/timings.js`.

import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { barePage, fundedTab, launch, listen } from "./chromium.js";
import { fund, network, newWallet } from "./network.js";

const PAYMENTS = Number(process.env.PAYMENTS ?? 200);

function summary(times: number[]): string {
  const sorted = times.toSorted((one, other) => one - other);
  const at = (part: number) => sorted[Math.ceil(part * sorted.length) - 1]?.toFixed(0);
  return `p50 ${at(0.5)} ms, p90 ${at(0.9)} ms, p99 ${at(0.99)} ms, most ${at(1)} ms`;
}

test("from a first visit to a new wallet", async (t) => {
  const times = [];
  for (let run = 0; run < 7; run++) {
    const context = await launch();
    const page = await barePage(context);
    times.push(
      await page.evaluate(async (network) => {
        await (await tally.createWallet("first", { network, phrase: await tally.newPhrase() })).balance();
        return performance.now();
      }, network),
    );
    await context.close();
  }
  t.diagnostic(summary(times));
});

test("from a tap to a receipt, taking turns", async (t) => {
  const [{ page }, native, to] = [await fundedTab(), await newWallet(), await (await newWallet()).address()];
  await fund(await native.address(), 1000n);
  await Promise.all([listen(page), native.listen(() => {}), native.claim()]);
  const [inPage, inNode] = [[] as number[], [] as number[]];
  // Or each tap would come at the same point of a block.
  const payment = async () => sleep(Math.random() * 125, { key: randomUUID(), to, amount: 1n });
  for (let run = 0; run < PAYMENTS; run++) {
    const timed = page.evaluate(
      async (it) => {
        const began = performance.now();
        await wallet.pay(it);
        return performance.now() - began;
      },
      await payment(),
    );
    inPage.push(await timed);
    const [next, began] = [await payment(), performance.now()];
    await native.pay(next);
    inNode.push(performance.now() - began);
  }
  t.diagnostic(`page: ${summary(inPage)}`);
  t.diagnostic(`native: ${summary(inNode)}`);
});
