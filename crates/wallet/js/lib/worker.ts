// Waits for the wallet's lock, and then answers every tab.

import { encode, LISTEN, pump } from "./host.js";
import { type Message, type Order, sharedName } from "./messages.js";
import { load, useUrls } from "./module.js";
import { noStorage, openSlots } from "./storage.js";
import { WalletError } from "./types.js";

let stop = async () => {};

self.onmessage = async ({ data: order }: MessageEvent<Order>) => {
  if (order.type === "start") {
    const held = navigator.locks.request(sharedName(order.name), () => lead(order.name));
    held.catch((why) => self.postMessage(noStorage(why).message));
  } else {
    await stop();
    self.postMessage(null);
  }
};

async function mounted(name: string) {
  const { call, mount, slotsNeeded } = await load();
  try {
    mount(await openSlots(name, slotsNeeded()));
  } catch (why) {
    throw noStorage(why);
  }
  return call;
}

/** The lock is given up only with the worker, so that the files are too. */
function lead(name: string): Promise<never> {
  const [leader, channel, ready] = [crypto.randomUUID(), new BroadcastChannel(sharedName(name)), mounted(name)];
  let [isStopped, isPumping] = [false, false];
  const tell = (message: Message) => isStopped || channel.postMessage(message);
  const run = (call: string, waitedMs = 0) =>
    ready.then(
      (run) => run(call, waitedMs),
      (error: Error) => {
        const { kind, code, message } = error instanceof WalletError ? error : noStorage(error);
        return JSON.stringify({ error: { kind, code, message } });
      },
    );

  channel.onmessage = async ({ data: message }: MessageEvent<Message>) => {
    if (message.type === "who") tell({ type: "leads", leader });
    if (message.type !== "call" || message.leader !== leader) return;
    useUrls(message.urls);
    const answer = await run(message.call, message.waitedMs);
    tell({ type: "answer", id: message.id, answer });
    // Now that a caller knows why, another worker may do better.
    if (message.id) ready.catch(reportError);
    if (message.call === LISTEN && !isPumping) {
      isPumping = true;
      await pump(run, (answer) => tell({ type: "events", answer }));
      isPumping = false;
    }
  };
  // Other tabs' calls then get no answer, and are made again to the next leader.
  stop = async () => {
    isStopped = true;
    channel.close();
    await run(encode({ close: {} }));
  };
  tell({ type: "leads", leader });
  return new Promise(() => {});
}
