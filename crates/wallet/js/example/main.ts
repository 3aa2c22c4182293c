import {
  createWallet,
  newPhrase,
  openWallet,
  parseRequest,
  restoreWallet,
  type Wallet,
  WalletError,
} from "tally-wallet";
import { renderSVG } from "uqr";
import { cents, element, field, money, part, row, say, show } from "./view.js";

const NAME = "main";
const PAGE = 20;

/** A payment whose outcome this tab has yet to show. It outlives a reload, and its key makes a repeat safe. */
interface Unfinished {
  key: string;
  to: string;
  amount: string;
  memo: string;
}

const REASONS: Record<string, string> = {
  overdraft: "You do not have that much.",
  cancelled: "You cancelled it.",
  gave_up: "The network took too long.",
};

let wallet: Wallet;
let failed: Unfinished | undefined;
let shown = PAGE;

const unfinished = (): Unfinished | null => JSON.parse(sessionStorage.getItem("payment") ?? "null");
const network = async () => (await fetch("/client.json")).text();
const complain = (error: Error) => say("bad", error.message);

async function start(opened: Wallet): Promise<void> {
  wallet = opened;
  await refresh();
  show("home");
  await wallet.listen((event) => {
    if (event.type === "changed") refresh().catch(complain);
    if (event.type === "queued" && unfinished())
      say("waiting", `Queued for about ${Math.ceil(event.expectedMs / 1000)} s`);
    if (event.type === "money" && !unfinished()) {
      say("good", `Received ${money(event.amount)}`);
      if (!part("code").hidden) show("home");
    }
  });
  void navigator.storage.persist();
  await followLink().catch(complain);
  await finishPayment();
}

async function refresh(): Promise<void> {
  const [balance, page] = await Promise.all([wallet.balance(), wallet.history({ limit: shown })]);
  part("balance").textContent = money(balance.spendable);
  part("history").replaceChildren(...page.entries.map(row));
  part("older").hidden = !page.next;
}

/** Only the first call may be a new try. Its repeats must not undo a cancel. */
async function finishPayment(again = false): Promise<void> {
  const payment = unfinished();
  if (!payment) return;
  const { key, to, memo } = payment;
  const amount = BigInt(payment.amount);
  say("waiting", `Paying ${money(amount)}…`);
  part("cancel").hidden = false;
  for (; ; again = false) {
    try {
      const commit = await (to.startsWith("tally:")
        ? wallet.payRequest(to, { key, amount, again })
        : wallet.pay({ key, to, amount, memo, again }));
      say("good", commit.repeat ? `${money(amount)} was paid already` : `Paid ${money(amount)}`);
      break;
    } catch (error) {
      if (!(error instanceof WalletError)) throw error;
      if (!["unknown", "unreachable", "storage"].includes(error.kind)) {
        const reason = REASONS[error.code] ?? error.message;
        say("bad", error.kind === "failed" ? `Failed. ${reason}` : reason);
        part("retry").hidden = error.kind !== "failed";
        failed = payment;
        break;
      }
      say("waiting", "Not known yet. It may still be paid, so do not send it again.");
      await new Promise((done) => setTimeout(done, 2000));
    }
  }
  sessionStorage.removeItem("payment");
  part("cancel").hidden = true;
  await refresh();
}

/** A link or its QR code is this page's address, with a `tally:` URI after the `#`. */
const uriIn = (link: string) => link.trim().replace(/^https?:[^#]*#/, "");

async function followLink(): Promise<void> {
  if (!location.hash || !wallet) return;
  field("pay", "to").value = uriIn(location.href);
  history.replaceState(null, "", location.pathname);
  await showTerms();
  part("status").hidden = true;
  show("pay");
}

async function showTerms(): Promise<void> {
  const to = uriIn(field("pay", "to").value);
  const terms = to.startsWith("tally:") ? await parseRequest(to) : null;
  field("pay", "amount").readOnly = terms?.amount != null;
  field("pay", "memo").readOnly = terms !== null;
  if (terms?.amount != null) field("pay", "amount").value = money(terms.amount);
  if (terms) field("pay", "memo").value = terms.memo;
}

/** The button rests while its work is under way, so that a double tap is one. */
function on(id: string, type: "click" | "submit", work: () => Promise<void>): void {
  part(id).addEventListener(type, async (event) => {
    event.preventDefault();
    const button = part(id).querySelector("button") ?? part<HTMLButtonElement>(id);
    button.disabled = true;
    await work().catch(complain);
    button.disabled = false;
  });
}

on("begin", "click", async () => {
  part("words").replaceChildren(...(await newPhrase()).split(" ").map((word) => element("li", word)));
  show("phrase");
});

on("phrase", "submit", async () => {
  const phrase = Array.from(part("words").children, (it) => it.textContent).join(" ");
  await start(await createWallet(NAME, { network: await network(), phrase }));
  part("words").replaceChildren();
});

on("restore", "submit", async () => {
  say("waiting", "Reading your history…");
  const restored = await restoreWallet(NAME, { network: await network(), phrase: field("restore", "phrase").value });
  part<HTMLFormElement>("restore").reset();
  say("good", "Restored");
  await start(restored);
});

on("tap", "click", async () => {
  const answer = await fetch("/test-money", { method: "POST", body: await wallet.address() });
  if (!answer.ok) throw new Error(await answer.text());
});

on("pay", "submit", async () => {
  if (unfinished()) throw new Error("Wait for the last payment, or cancel it");
  const [to, amount] = [uriIn(field("pay", "to").value), cents(field("pay", "amount").value).toString()];
  const key = (await parseRequest(to)).key ?? crypto.randomUUID();
  const payment: Unfinished = { key, to, amount, memo: field("pay", "memo").value };
  sessionStorage.setItem("payment", JSON.stringify(payment));
  part<HTMLFormElement>("pay").reset();
  await showTerms();
  show("home");
  finishPayment().catch(complain);
});

on("retry", "click", async () => {
  sessionStorage.setItem("payment", JSON.stringify(failed));
  finishPayment(true).catch(complain);
});

on("cancel", "click", async () => void (await wallet.cancel(unfinished()?.key ?? "")));

on("older", "click", () => {
  shown += PAGE;
  return refresh();
});

on("request", "submit", async () => {
  const [typed, memo] = [field("request", "amount").value, field("request", "memo").value];
  const amount = typed ? cents(typed) : undefined;
  const uri = await wallet.request({ amount, memo, id: crypto.randomUUID().slice(0, 8) });
  const link = `${location.origin}${location.pathname}#${uri}`;
  part("asked").textContent = [amount ? money(amount) : "Any amount", memo].filter(Boolean).join(" for ");
  part<HTMLInputElement>("link").value = link;
  part<HTMLImageElement>("qr").src = `data:image/svg+xml,${encodeURIComponent(renderSVG(link, { border: 4 }))}`;
  show("code");
});

for (const button of document.querySelectorAll<HTMLElement>("[data-show]")) {
  button.addEventListener("click", () => {
    show(button.dataset.show ?? "");
    part("status").hidden ||= !unfinished();
  });
}
field("pay", "to").addEventListener("change", () => showTerms().catch(complain));
addEventListener("hashchange", () => followLink().catch(complain));

openWallet(NAME)
  .then((opened) => (opened ? start(opened) : show("welcome")))
  .catch(complain);
