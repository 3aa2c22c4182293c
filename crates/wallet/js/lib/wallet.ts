import type { Host } from "./host.js";
import type * as T from "./types.js";

/** An open wallet. Calls may overlap, and reject with a `WalletError`. */
export class Wallet {
  readonly #host: Host;
  readonly #listeners = new Set<(event: T.WalletEvent) => void>();
  #listening?: Promise<void>;

  /** @internal */
  constructor(host: Host) {
    this.#host = host;
  }

  async #call<Value>(name: string, values: object = {}, mayRepeat = true): Promise<Value> {
    return (await this.#host.call({ wallet: { [name]: values } }, mayRepeat)) as Value;
  }

  address(): Promise<string> {
    return this.#call("address");
  }

  /** As far as the wallet has read. It does not use the network. */
  balance(): Promise<T.Balance> {
    return this.#call("balance");
  }

  /** Catches up with the account's other devices and its mailbox. */
  sync(): Promise<T.Balance> {
    return this.#call("sync");
  }

  /** Resolves once it has committed. A key that has ended pays nothing: it fails again, or gives its commit. */
  pay(payment: T.Payment): Promise<T.Commit> {
    return this.#call("pay", payment, !payment?.again);
  }

  /** Pays a `tally:` URI on its terms. */
  payRequest(uri: string, payment: T.RequestPayment = {}): Promise<T.Commit> {
    return this.#call("payRequest", { ...payment, uri }, !payment.again);
  }

  /** Races an unfinished payment. It gives `null` if that will never commit, or else its commit. */
  cancel(key: string): Promise<T.Commit | null> {
    return this.#call("cancel", { key });
  }

  /** A `tally:` URI to show as a link or a QR code. */
  request(terms: T.RequestTerms = {}): Promise<string> {
    return this.#call("request", terms);
  }

  /** Catches up, and says how the request stands. It gives `null` for an id that it does not know. */
  requestStatus(id: string): Promise<T.RequestStatus | null> {
    return this.#call("requestStatus", { id });
  }

  /** Newest first. */
  history({ cursor, limit = 50 }: T.Page = {}): Promise<T.HistoryPage> {
    return this.#call("history", { cursor, limit });
  }

  /** Each final payment to this wallet once, in the ledger's order: from the first, or after one's cursor. */
  arrivals({ cursor, limit = 1000 }: T.Page = {}): Promise<T.Arrival[]> {
    return this.#call("arrivals", { cursor, limit });
  }

  /** What `verifyReceipt` checks. */
  receipt(key: string): Promise<string> {
    return this.#call("receipt", { key });
  }

  /** Moves waiting notes into the account, and gives their sum. */
  claim(): Promise<bigint> {
    return this.#call("claim");
  }

  /** Takes the gateways from the text of a newer `client.json` of the same network. */
  async setNetwork(network: string): Promise<void> {
    await this.#call("setNetwork", { network });
  }

  /** From the first call until `close`, the wallet stays connected. It gives a function that removes `listener`. */
  async listen(listener: (event: T.WalletEvent) => void): Promise<() => void> {
    this.#listeners.add(listener);
    this.#listening ??= this.#host.listen((event) => {
      // One that throws must not stop the others.
      for (const each of this.#listeners) queueMicrotask(() => each(event));
    });
    await this.#listening.catch((error) => {
      this.#listening = undefined;
      this.#listeners.delete(listener);
      throw error;
    });
    return () => void this.#listeners.delete(listener);
  }

  /** In a browser: the wallet's file, which the command line opens. It holds the keys. */
  async export(): Promise<Uint8Array<ArrayBuffer>> {
    const hex = (await this.#host.call({ browser: { export: { file: BROWSER_FILE } } })) as string;
    return Uint8Array.from({ length: hex.length / 2 }, (_, at) => Number.parseInt(hex.slice(2 * at, 2 * at + 2), 16));
  }

  /** Unfinished payments stay in the wallet, and go on when it is next opened. */
  close(): Promise<void> {
    this.#listeners.clear();
    return this.#host.close();
  }
}

/** Each wallet has its own storage, so all can have one name there. */
export const BROWSER_FILE = "wallet";
