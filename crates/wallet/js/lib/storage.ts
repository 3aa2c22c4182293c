// A wallet's slots in the origin's private file system. The store keeps its files on them.

import { WalletError } from "./types.js";

/** Only workers have it, so the DOM's types do not. */
interface SyncHandle {
  read(bytes: Uint8Array, options: { at: number }): number;
  write(bytes: Uint8Array, options: { at: number }): number;
  getSize(): number;
  truncate(size: number): void;
  flush(): void;
}

/** A worker that has ended may give up its lock before its files. */
const TRIES = 500;
const PAUSE_MS = 20;

export function noStorage(why: unknown): WalletError {
  const what = "this page has no lasting storage for a wallet, which needs HTTPS and leave to store site data";
  return new WalletError("storage", "storage", `${what}: ${why}`);
}

/** Call it only while holding the wallet's lock. */
export async function openSlots(name: string, count: number) {
  const root = await navigator.storage.getDirectory();
  const folder = await root.getDirectoryHandle(`tally-wallet-${encodeURIComponent(name)}`, { create: true });
  const handles = Array.from({ length: count }, (_, index) => openHandle(folder, `slot-${index}`));
  return (await Promise.all(handles)).map((handle) => ({
    read: (bytes: Uint8Array, at: number) => handle.read(bytes, { at }),
    write(bytes: Uint8Array, at: number) {
      if (handle.write(bytes, { at }) !== bytes.length) throw new Error("a write was cut short");
    },
    size: () => handle.getSize(),
    truncate: (size: number) => handle.truncate(size),
    flush: () => handle.flush(),
  }));
}

async function openHandle(folder: FileSystemDirectoryHandle, name: string): Promise<SyncHandle> {
  const file = await folder.getFileHandle(name, { create: true });
  for (let tries = 1; ; tries++) {
    try {
      return await (file as unknown as { createSyncAccessHandle(): Promise<SyncHandle> }).createSyncAccessHandle();
    } catch (error) {
      if ((error as Error).name !== "NoModificationAllowedError" || tries === TRIES) throw error;
      await new Promise((done) => setTimeout(done, PAUSE_MS));
    }
  }
}
