// Amounts are `bigint`s of minor units, ids are in hex, and times are since 1970.

export interface OpenOptions {
  /** Encrypts a new wallet, and opens an encrypted one. */
  passphrase?: string;
  /** In a browser: the URL of each gateway in `client.json`, by its `host:port`. The default is `http://host:port`. */
  urls?: Record<string, string>;
  /** A payment that has not committed this long after it was first given never does. The default is 120. */
  giveUpSeconds?: number;
  /** How long a call waits for a network that does not answer. The default is 30. */
  timeoutSeconds?: number;
}

export interface AccountOptions extends OpenOptions {
  /** The text of the network's `client.json`. */
  network: string;
  phrase: string;
}

export interface Payment {
  /** A payment is made at most once under its key. Store it before the call, and repeat the call with it. */
  key: string;
  to: string;
  amount: bigint;
  memo?: string;
  /** Tells the recipient this wallet's address. */
  returnAddress?: boolean;
  /** Tries a key again that has failed or was cancelled. Set it only when the user asks for a new try. */
  again?: boolean;
}

export interface RequestPayment {
  /** Needed unless the request has a key of its own. */
  key?: string;
  /** For a request that names none. */
  amount?: bigint;
  again?: boolean;
}

export interface RequestTerms {
  amount?: bigint;
  memo?: string;
  /** One account pays a request with an id at most once. */
  id?: string;
  /** A date in seconds since 1970, such as `Math.floor(Date.now() / 1000) + 900`. */
  expires?: number;
}

export interface ParsedRequest {
  to: string;
  amount: bigint | null;
  memo: string;
  /** The key that it is paid under, if it asks for a single payment. */
  key: string | null;
  expires: number | null;
}

export type RequestStatus = "open" | "paid" | "expired" | "withdrawn" | "closed" | "conflict" | "made_elsewhere";

/** Where a payment committed. The wallet has checked its receipt. */
export interface Commit {
  transaction: string;
  height: number;
  timeMs: number;
  /** An earlier call or another device made the payment, so this call moved nothing. */
  repeat: boolean;
  /** The payment's id, as its recipient sees it. */
  note: string | null;
}

export interface Balance {
  /** What new payments can count on. Show this one. */
  spendable: bigint;
  /** In the account. */
  balance: bigint;
  /** In notes that wait for it. A payment claims them when it needs them. */
  unclaimed: bigint;
  unclaimedNotes: number;
  /** The part of `unclaimed` that its senders may take back until it is claimed. */
  revocable: bigint;
  /** For payments with no outcome yet. */
  setAside: bigint;
  /** In notes that it has sent and may take back. */
  reclaimable: bigint;
  held: bigint;
  mandated: bigint;
  height: number;
  /** Sent or received in blocks that the network has lost. The history names them. */
  lostPayments: number;
  /** A control of the operator's, under which nothing is spendable. */
  stoppedBy: "frozen" | "no_permit" | null;
  /** Only if `restore` was cut off. Call it again, since one of these may be a payment. */
  unsearchedNotes?: number;
}

export interface Entry {
  kind:
    | "sent"
    | "received"
    | "minted"
    | "redeemed"
    | "rotated"
    | "governed"
    | "fee"
    | "held"
    | "captured"
    | "released"
    | "returned";
  status: "pending" | "committed" | "failed" | "unclaimed" | "claimed" | "reclaimed" | "lost";
  amount: bigint;
  /** Anyone can write one. Show it as text, never as HTML. */
  memo: string;
  /** Whom it was sent to, or the return address that came with it. */
  address: string | null;
  key: string | null;
  height: number | null;
  timeMs: number | null;
  /** Nobody has claimed it, and its sender may take it back. */
  revocable: boolean;
  note: string | null;
  /** The id of the request that it pays. */
  request: string | null;
}

export interface Page {
  cursor?: string | null;
  limit?: number;
}

export interface HistoryPage {
  entries: Entry[];
  /** The cursor of the older entries, if there are any. */
  next: string | null;
}

/** A payment to this wallet that its payer cannot take back. */
export interface Arrival {
  /** Gives the arrivals after this one. */
  cursor: string;
  note: string;
  amount: bigint;
  memo: string;
  returnAddress: string | null;
  height: number;
  timeMs: number;
  request: string | null;
  requestedAmount: bigint | null;
  underpaid: boolean | null;
  late: boolean | null;
}

/** Events may be missed or repeated, so they are for the screen. Keep books by `arrivals`. */
export type WalletEvent =
  | { type: "money"; note: string; amount: bigint; memo: string; request: string | null; revocable: boolean }
  | { type: "queued"; expectedMs: number }
  | { type: "changed" };

export interface ReceiptCheck {
  network: string;
  urls?: Record<string, string>;
  /** Also checks that the payment was delivered to this address. */
  to?: string;
  /** Does not ask the ledger whether it still holds the payment. */
  offline?: boolean;
}

export interface ProvedPayment {
  /** The payment's id. A receipt can be shown many times, so keep the ids that you have honoured. */
  note: string;
  amount: bigint;
  /** Account ids. */
  payer: string;
  recipient: string;
  memo: string;
  request: string | null;
  /** Its payer may take it back while it is unclaimed. */
  revocable: boolean;
  /** It is shown to be readable at the address `to`. */
  readable: boolean;
  transaction: string;
  height: number;
  timeMs: number;
}

export type ErrorKind =
  /** Bad input, or too little money. This call has changed nothing. */
  | "invalid"
  /** The payment will never commit. */
  | "failed"
  /** The payment may yet commit. Repeat the call with the same key. */
  | "unknown"
  /** Nothing was paid, since an earlier payment may stand for this one. Only the user can tell. */
  | "uncertain"
  | "unreachable"
  /** The ledger does not hold what the call names. */
  | "lost"
  /** The keys were rotated on another device. Restore from the phrase. */
  | "locked_out"
  | "passphrase"
  /** The wallet's file cannot be used. A payment that was under way has an unknown outcome. */
  | "storage";

export class WalletError extends Error {
  override readonly name = "WalletError";

  constructor(
    readonly kind: ErrorKind,
    /** As the command line and the HTTP API give it, such as "overdraft". */
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}
