import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { launch, site } from "./chromium.js";

const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
const sees = (page: Page, part: string, text: string) => page.locator(part, { hasText: text }).waitFor();
const fill = (page: Page, label: string, text: string) => page.getByLabel(label).filter({ visible: true }).fill(text);

/** With `PICTURES` set to a folder, it saves what the user sees. */
async function picture(page: Page, name: string): Promise<void> {
  assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} is too wide`);
  if (process.env.PICTURES) await page.screenshot({ path: `${process.env.PICTURES}/${name}.png` });
}

async function visitor(): Promise<Page> {
  const page = await (await launch()).newPage();
  await page.goto(site);
  return page;
}

async function newUser() {
  const page = await visitor();
  await press(page, "Make a wallet");
  await page.getByLabel("I have written them down").check();
  const words = await page.locator("#words li").allTextContents();
  await picture(page, "phrase");
  await press(page, "Open my wallet");
  await sees(page, "#balance", "0.00");
  return { page, phrase: words.join(" ") };
}

test("the example: two people make wallets, one pays the other's link, and restores", async () => {
  const [ann, { page: bo }] = await Promise.all([newUser(), newUser()]);
  await press(ann.page, "Test money");
  await sees(ann.page, "#balance", "25.00");

  await press(bo, "Request");
  await fill(bo, "Amount", "4.50");
  await fill(bo, "Memo", "Coffee and cake");
  await press(bo, "Show the code");
  await sees(bo, "#asked", "4.50");
  await picture(bo, "request");
  const link = await bo.locator("#link").inputValue();
  await ann.page.goto(link);
  await ann.page.locator("#pay").waitFor();
  await picture(ann.page, "pay");
  await press(ann.page, "Send");
  await sees(ann.page, "#said", "Paid 4.50");
  await sees(ann.page, "#balance", "20.50");
  await sees(bo, "#balance", "4.50");
  await picture(ann.page, "home");

  const payAddress = async (amount: string, memo: string) => {
    await press(ann.page, "Pay");
    await fill(ann.page, "Link or address", /tally:([^?]+)/.exec(link)?.[1] ?? "");
    await fill(ann.page, "Amount", amount);
    await fill(ann.page, "Memo", memo);
    await press(ann.page, "Send");
  };
  await payAddress("99", "Too much");
  await sees(ann.page, "#said", "Failed");
  await picture(ann.page, "failed");
  await payAddress("0.5", "<b>bold</b>");
  await ann.page.reload();
  await sees(bo, "#history span", "<b>bold</b>");
  await sees(ann.page, "#balance", "20.00");

  const again = await visitor();
  await press(again, "Restore from a phrase");
  await fill(again, "Phrase", ann.phrase);
  await press(again, "Restore");
  await sees(again, "#balance", "20.00");
  await sees(again, "#history", "Coffee and cake");
});
