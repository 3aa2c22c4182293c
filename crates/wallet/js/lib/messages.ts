// Each tab starts a worker, and the one that holds the wallet's Web Lock leads: it alone has the file and
// the connections. Every tab, its own included, calls it on one BroadcastChannel.

export type Message =
  | { type: "who" }
  | { type: "leads"; leader: string }
  | { type: "call"; leader: string; id: string; call: string; waitedMs: number; urls?: Record<string, string> }
  | { type: "answer"; id: string; answer: string }
  | { type: "events"; answer: string };

/** From a tab to its own worker, which answers a stop when it has closed the wallet. */
export type Order = { type: "start"; name: string } | { type: "stop" };

/** Of the lock and of the channel. */
export function sharedName(wallet: string): string {
  return `tally-wallet/1/${wallet}`;
}
