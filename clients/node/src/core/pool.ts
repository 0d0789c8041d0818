import { getTime } from "../clock.js";
import { Latch, waitForPromise } from "../waiting.js";
import type { Response } from "../wire/wire_pb.js";
import { Channel } from "./channel.js";
import { HandshakeBackoff } from "./handshakes.js";
import { Node, type RequestBody } from "./node.js";
import type { TlsState } from "./tls.js";

/** The nodes of one client by address, and its channels by namespace. It connects on demand. */
export class Pool {
  readonly endpoints: Node[] = [];
  readonly channels = new Map<string, Channel>();
  readonly handshakes = new HandshakeBackoff();
  /** Offsets the due times of renewals, in intervals. All sessions of the client share it. */
  readonly renewalPhase = Math.random();
  readonly tls: TlsState | undefined;
  clusterId = 0n;
  isClosed = false;
  readonly #nodes = new Map<string, Node>();

  constructor(endpoints: string[], tls: TlsState | undefined) {
    this.tls = tls;
    for (const address of new Set(endpoints)) {
      this.endpoints.splice(Math.floor(Math.random() * (this.endpoints.length + 1)), 0, this.getNode(address));
    }
  }

  getNode(address: string): Node {
    const node = this.#nodes.get(address) ?? new Node(this, address);
    this.#nodes.set(address, node);
    return node;
  }

  getChannel(namespace: string): Channel {
    const channel = this.channels.get(namespace) ?? new Channel(this, namespace);
    this.channels.set(namespace, channel);
    return channel;
  }

  /**
   * Sends a repeatable request without a group to up to four responsive nodes, one after another within `timeoutMs`.
   * Returns the first response for which `isFinal` is true.
   */
  async sendToAnyNode(
    body: RequestBody,
    timeoutMs: number,
    isFinal: (response: Response) => boolean,
  ): Promise<Response | undefined> {
    const attemptCount = 4;
    const attempts: [Node, number][] = [];
    const answered = new Latch();
    let result: Response | undefined;
    const onResponse = (response: Response): void => {
      if (!isFinal(response)) return;
      result ??= response;
      answered.set();
    };
    for (let index = 0; index < attemptCount && !answered.isSet && !this.isClosed; index++) {
      const nodes = [...this.#nodes.values()].filter((node) => node.isResponsive(getTime()));
      const node = nodes[index % nodes.length];
      if (node) attempts.push([node, node.sendRequest(body, onResponse)]);
      await waitForPromise(answered.wait(), timeoutMs / attemptCount);
    }
    for (const [node, id] of attempts) node.forgetRequest(id);
    return result;
  }

  /** Fails all calls, and closes the connections. */
  close(): void {
    this.isClosed = true;
    for (const channel of this.channels.values()) channel.close();
    for (const node of this.#nodes.values()) {
      node.disconnect();
      node.renewalNode?.disconnect();
    }
  }
}
