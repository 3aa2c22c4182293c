// Stands in for the client's sockets: a POST for a request's packets, and a WebSocket for a connection.
// What they carry is sealed or inside the gateway's own TLS.

import type { Inbox } from "./wasm/tally_js.js";

interface Outbox {
  send(bytes: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

/** The most that a gateway takes in a message. */
const MESSAGE_BYTES = 16384;
/** Ending a POST early costs its connection, and a browser delays WebSockets after some have failed to open. */
const LINGER_MS = 1000;
/** Where a packet has its place in its request, and then the count of the request's packets. */
const INDEX = 11;

export class Network {
  readonly urls = new Map<string, string>();

  #url(address: string, path: string): string {
    return `${(this.urls.get(address) ?? `http://${address}`).replace(/\/$/, "")}/${path}`;
  }

  connect(address: string, inbox: Inbox): Outbox {
    const url = this.#url(address, "session").replace(/^http/, "ws");
    const socket = new WebSocket(url);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => inbox.receive(new Uint8Array());
    socket.onmessage = ({ data }) => data instanceof ArrayBuffer && inbox.receive(new Uint8Array(data));
    socket.onclose = () => inbox.fail(`the connection to ${url} has ended`);
    return {
      send(bytes) {
        for (let at = 0; at < bytes.length; at += MESSAGE_BYTES) socket.send(bytes.subarray(at, at + MESSAGE_BYTES));
      },
      close() {
        socket.onmessage = socket.onclose = null;
        socket.onopen = () => socket.close();
        setTimeout(() => socket.close(), socket.readyState === WebSocket.CONNECTING ? LINGER_MS : 0);
        inbox.free();
      },
    };
  }

  bind(address: string, inbox: Inbox): Outbox {
    const url = this.#url(address, "call");
    const ended = new AbortController();
    let body: number[] = [];
    let isOpen = true;
    return {
      send(packet) {
        body.push(packet.length >> 8, packet.length & 255, ...packet);
        if ((packet[INDEX] ?? 0) + 1 !== packet[INDEX + 1]) return;
        const answered = post(url, new Uint8Array(body), ended.signal, (it) => isOpen && inbox.receive(it));
        answered.catch((why) => isOpen && inbox.fail(`${url}: ${why}`));
        body = [];
      },
      close() {
        isOpen = false;
        setTimeout(() => ended.abort(), LINGER_MS);
        inbox.free();
      },
    };
  }
}

async function post(url: string, body: BodyInit, signal: AbortSignal, hear: (packet: Uint8Array) => void) {
  // A content type would cost a preflight, and with it a round trip.
  const answer = await fetch(url, { method: "POST", body, signal, credentials: "omit", referrerPolicy: "no-referrer" });
  if (!answer.ok || !answer.body) throw new Error(`it answered ${answer.status}`);
  const reader = answer.body.getReader();
  let unread = new Uint8Array();
  const end = () => 2 + 256 * (unread[0] ?? 0) + (unread[1] ?? 0);
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    unread = new Uint8Array([...unread, ...part.value]);
    for (; unread.length >= end(); unread = unread.subarray(end())) hear(unread.subarray(2, end()));
  }
}
