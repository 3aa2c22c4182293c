import assert from "node:assert/strict";
import { test } from "node:test";
import {
  createWallet,
  newPhrase,
  openWallet,
  parseRequest,
  restoreWallet,
  verifyReceipt,
  type WalletEvent,
} from "tally-wallet";
import { fund, network, newPath, newWallet, tally, until } from "./network.js";

test("Node: a request is paid once, heard of, proved and restored", async () => {
  const [phrase, shop, events] = [await newPhrase(), await newWallet(), [] as WalletEvent[]];
  const payer = await createWallet(newPath(), { network, phrase });
  await fund(await payer.address(), 100n);
  await shop.listen((it) => events.push(it));
  const uri = await shop.request({ amount: 30n, memo: "tea", id: "order-1" });
  const { amount, key } = await parseRequest(uri);
  assert.equal(amount, 30n);
  assert.equal(await shop.requestStatus("order-1"), "open");

  const [first, second] = [await payer.payRequest(uri), await payer.payRequest(uri)];
  assert.deepEqual(second, { ...first, repeat: true });
  await until(() => events.some((it) => it.type === "money" && it.amount === 30n && it.note === first.note));
  await shop.claim();
  assert.equal(await shop.requestStatus("order-1"), "paid");
  const proved = await verifyReceipt(await payer.receipt(key ?? ""), { network, to: await shop.address() });
  assert.deepEqual([proved.amount, proved.memo, proved.readable, proved.note], [30n, "tea", true, first.note]);
  await payer.close();

  const restored = await restoreWallet(newPath(), { network, phrase });
  assert.equal((await restored.balance()).spendable, 70n);
  assert.equal((await restored.payRequest(uri)).repeat, true);
  const { entries } = await restored.history();
  assert.deepEqual(entries.map((it) => it.amount).sort(), [100n, 30n]);
  await restored.close();
});

test("Node: bad calls say what is wrong, and a late cancel gives the commit", async () => {
  const [wallet, to] = [await newWallet(), await (await newWallet()).address()];
  await fund(await wallet.address(), 10n);
  for (const bad of [
    { amount: 1 },
    { amount: -1n },
    { amount: 1n << 64n },
    { key: undefined },
    { to: "x" },
    { mmo: "" },
  ]) {
    await assert.rejects(wallet.pay({ key: "a", to, amount: 1n, ...(bad as object) }), { kind: "invalid" });
  }
  await assert.rejects(wallet.pay({ key: "a", to, amount: -1n }), /an amount must be/);
  await assert.rejects(wallet.payRequest(to, { amount: 1n }), /give a key/);
  await assert.rejects(wallet.pay({ key: "big", to, amount: 11n }), { code: "overdraft" });
  await assert.rejects(wallet.cancel("b"), { code: "not_found" });
  const commit = await wallet.pay({ key: "b", to, amount: 1n });
  assert.equal((await wallet.cancel("b"))?.note, commit.note);
  assert.equal((await wallet.sync()).spendable, 9n);
});

test("Node: a wallet is not opened with another passphrase, nor made again for another account", async () => {
  const [path, options] = [newPath(), { network, phrase: await newPhrase(), passphrase: "right" }];
  assert.equal(await openWallet(path), null);
  await (await createWallet(path, options)).close();
  await assert.rejects(openWallet(path, { passphrase: "wrong" }), { kind: "passphrase" });
  await assert.rejects(createWallet(path, { ...options, phrase: await newPhrase() }), { kind: "storage" });
  await (await createWallet(path, options)).close();
});

test("Node: an amount past 2^53 stays exact", async () => {
  const [wallet, amount] = [await newWallet(), (1n << 53n) + 1n];
  await tally("wallet", "mint", `${amount}`);
  await tally("wallet", "pay", await wallet.address(), `${amount}`);
  assert.equal((await wallet.sync()).spendable, amount);
});
