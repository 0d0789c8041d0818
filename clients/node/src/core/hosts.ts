import { type LookupAddress, lookup } from "node:dns";

/** A look-up needs a thread of libuv's pool, which the application can fill. */
const MAX_LOOKUP_DELAY_MS = 500;

/** Looks up the host of one node. */
export class HostResolver {
  #addresses: LookupAddress[] = [];
  #attemptIndex = Math.floor(Math.random() * 65_536);

  /**
   * Starts with another address at each call, because the first may be a paused node's. If the look-up is slow, the
   * previous result applies.
   */
  async listAddresses(host: string): Promise<LookupAddress[]> {
    await new Promise<void>((resolve, reject) => {
      const timer = this.#addresses.length > 0 ? setTimeout(resolve, MAX_LOOKUP_DELAY_MS) : undefined;
      lookup(host, { all: true }, (error, addresses) => {
        clearTimeout(timer);
        if (error) return reject(error);
        this.#addresses = addresses.toSorted((left, right) => left.address.localeCompare(right.address));
        resolve();
      });
    });
    const offset = this.#attemptIndex++ % this.#addresses.length;
    return [...this.#addresses.slice(offset), ...this.#addresses.slice(0, offset)];
  }
}
