// The network that `check` has started, and the wallets that Node holds on it.

import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { resolve } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { createWallet, newPhrase, type Wallet } from "tally-wallet";

const { TALLY = "", TALLY_NETWORK = "", TALLY_UP } = process.env;

export const network = readFileSync(`${TALLY_NETWORK}/client.json`, "utf8");
export const gateways: string[] = JSON.parse(network).gateways;
export const newPath = () => resolve(randomUUID());

/** Run when the process's last test has ended. */
export const cleanups: (() => unknown)[] = [];
after(async () => {
  for (const cleanup of cleanups.reverse()) await cleanup();
});

export async function tally(...words: string[]): Promise<string> {
  return (await promisify(execFile)(TALLY, words)).stdout.trim();
}

export async function newWallet(): Promise<Wallet> {
  const wallet = await createWallet(newPath(), { network, phrase: await newPhrase() });
  cleanups.push(() => wallet.close());
  return wallet;
}

let bank: Promise<Wallet> | undefined;

export async function fund(to: string, amount: bigint, memo = ""): Promise<void> {
  bank ??= newWallet().then(async (wallet) => {
    await tally("wallet", "pay", await wallet.address(), "500000");
    return wallet;
  });
  await (await bank).pay({ key: randomUUID(), to, amount, memo });
}

/** The amounts that have come to `wallet`, by the ledger. */
export async function received(wallet: Wallet): Promise<bigint[]> {
  await wallet.sync();
  return (await wallet.arrivals()).map((it) => it.amount);
}

export async function until(holds: () => unknown): Promise<void> {
  for (const deadline = Date.now() + 60_000; !(await holds()); await sleep(20)) {
    if (Date.now() > deadline) throw new Error(`it never held that ${holds}`);
  }
}

/** Waits until every node is well. */
export async function nodes(): Promise<{ node: string; leader?: boolean }[]> {
  return JSON.parse(await tally("status", "--dir", TALLY_NETWORK, "--json", "--wait", "120"));
}

/** `tally up` is the nodes' parent, and restarts one that ends. */
export function processOf(node: string): number {
  for (const id of readdirSync("/proc").filter((it) => /^\d+$/.test(it))) {
    try {
      const isOurs = readFileSync(`/proc/${id}/status`, "utf8").includes(`PPid:\t${TALLY_UP}\n`);
      if (isOurs && readFileSync(`/proc/${id}/cmdline`, "utf8").includes(`/${node}\0`)) return Number(id);
    } catch {
      // It has ended meanwhile.
    }
  }
  throw new Error(`${node} has no process`);
}
