// What the one `Wallet` needs of a browser or of Node. Calls are the JSON of `src/calls.rs`.

import { type ErrorKind, WalletError, type WalletEvent } from "./types.js";

export interface Host {
  /** `mayRepeat` says whether it may be made again if its answer is lost. */
  call(call: object, mayRepeat?: boolean): Promise<unknown>;
  listen(hear: (event: WalletEvent) => void): Promise<void>;
  close(): Promise<void>;
}

export function encode(call: object): string {
  return JSON.stringify(call, (name, value) => {
    if (name === "amount" && value != null && !isAmount(value)) {
      throw new WalletError("invalid", "invalid", "an amount must be a positive 64-bit bigint, such as 250n");
    }
    return typeof value === "bigint" ? value.toString() : value;
  });
}

function isAmount(value: unknown): boolean {
  return typeof value === "bigint" && value === BigInt.asUintN(64, value);
}

interface Answer {
  value?: unknown;
  error?: { kind: ErrorKind; code: string; message: string };
}

export function decode(answer: string): unknown {
  const revive = (_: string, value: { $bigint?: string } | null) => (value?.$bigint ? BigInt(value.$bigint) : value);
  const { value, error }: Answer = JSON.parse(answer, revive);
  if (error) throw new WalletError(error.kind, error.code, error.message);
  return value;
}

export function unknown(why: string): WalletError {
  return new WalletError("unknown", "unknown", `${why}. A payment may yet commit: repeat it with the same key`);
}

export const LISTEN = encode({ wallet: { listen: {} } });

/** Passes on each batch of events until the wallet is closed. */
export async function pump(call: (call: string) => Promise<string>, tell: (answer: string) => void): Promise<void> {
  for (;;) {
    const answer = await call(encode({ wallet: { events: {} } }));
    if (!JSON.parse(answer).value?.length) return;
    tell(answer);
  }
}
