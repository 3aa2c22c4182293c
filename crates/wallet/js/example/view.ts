// The page's parts. Nothing here sets HTML, so a memo stays text.

import type { Entry } from "tally-wallet";

export const part = <Part extends HTMLElement>(id: string) => document.getElementById(id) as Part;

export const field = (form: string, name: string) =>
  part<HTMLFormElement>(form).elements.namedItem(name) as HTMLInputElement;

export function element(tag: string, text: string): HTMLElement {
  return Object.assign(document.createElement(tag), { textContent: text });
}

export function show(id: string): void {
  for (const view of document.querySelectorAll<HTMLElement>("main > *")) view.hidden = view.id !== id;
}

export function say(tone: "good" | "waiting" | "bad", text: string): void {
  Object.assign(part("status"), { hidden: false, className: tone });
  part("retry").hidden = true;
  part("said").textContent = text;
}

export function money(cents: bigint): string {
  return `${cents / 100n}.${(cents % 100n).toString().padStart(2, "0")}`;
}

export function cents(text: string): bigint {
  const [, whole, fraction = ""] = /^(\d+)(?:[.,](\d\d?))?$/.exec(text.trim()) ?? [];
  if (!whole) throw new Error("Write the amount as 12 or 12.50");
  return BigInt(whole + fraction.padEnd(2, "0"));
}

const TROUBLES: Partial<Record<Entry["status"], string>> = {
  pending: "Not known yet",
  failed: "Failed, and nothing was paid",
  reclaimed: "Taken back by its sender",
  lost: "Lost by the network",
};

export function row(entry: Entry): HTMLElement {
  const isIn = entry.kind === "received";
  const date = new Date(entry.timeMs ?? 0).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  const item = document.createElement("li");
  item.className = `${entry.kind} ${entry.status}`;
  item.append(
    element("span", entry.memo || (isIn ? "Received" : "Sent")),
    element("b", `${isIn ? "+" : "−"}${money(entry.amount)}`),
    element("small", TROUBLES[entry.status] ?? (entry.revocable ? "Its sender can still take it back" : date)),
  );
  return item;
}
