// A relay before each gateway, which records what passes and can hold it back.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { cleanups, gateways } from "./network.js";

type Way = "up" | "down";

export class Proxies {
  readonly urls: Record<string, string> = {};
  readonly passed: { gateway: number; way: Way; bytes: Buffer }[] = [];
  readonly #held: Partial<Record<Way, (() => void)[]>> = {};

  static async start(): Promise<Proxies> {
    const proxies = new Proxies();
    for (const [gateway, address] of gateways.entries()) {
      const [host, port] = address.split(":");
      const server = createServer({ noDelay: true }, (near) => {
        const far = connect({ host, port: Number(port), noDelay: true });
        proxies.#relay(gateway, "up", near, far);
        proxies.#relay(gateway, "down", far, near);
      });
      await once(server.listen(0, "127.0.0.1"), "listening");
      cleanups.push(() => server.close());
      proxies.urls[address] = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    }
    return proxies;
  }

  hold(way: Way): void {
    this.#held[way] ??= [];
  }

  release(way: Way): void {
    for (const pass of this.#held[way] ?? []) pass();
    delete this.#held[way];
  }

  #relay(gateway: number, way: Way, from: Socket, to: Socket): void {
    const pass = (step: () => void) => this.#held[way]?.push(step) ?? step();
    from.unref();
    from.on("data", (bytes) => {
      this.passed.push({ gateway, way, bytes });
      pass(() => to.write(bytes));
    });
    from.on("error", () => {}).on("close", () => pass(() => to.end()));
  }
}
