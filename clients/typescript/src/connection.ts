import {
  type ClientHttp2Session,
  type ClientHttp2Stream,
  type ClientSessionRequestOptions,
  connect,
  constants,
  type OutgoingHttpHeaders,
  type SecureClientSessionOptions,
} from "node:http2";
import { type Client, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { Driftproof } from "./gen/driftproof/v1/driftproof_pb.js";
import type { Settings } from "./settings.js";

export type Service = Client<typeof Driftproof>;

// HTTP/2's default of 64 KiB would make a page of events cost 16 round trips.
const RECEIVE_WINDOW = 8 << 20;
const LONGEST_SILENCE_MS = 10_000;
const IDLE_MS = 60_000;

/**
 * One HTTP/2 connection to a door. It is made on the first call, and again after it fails or falls silent. Node puts
 * no limit on a handshake, and TCP takes many minutes to give up, so silence is timed here.
 */
export class Connection {
  readonly authority: string;
  readonly service: Service;
  readonly #options: SecureClientSessionOptions;
  /** Those that a door is closing stay until their calls end. */
  readonly #links = new Set<Link>();
  #current: Link | undefined;
  #silentSince: number | undefined;

  constructor(addr: string, settings: Settings) {
    this.authority = new URL(`${settings.tls ? "https" : "http"}://${addr}`).origin;
    this.#options = {
      get ca() {
        return settings.ca();
      },
      minVersion: "TLSv1.3",
      maxSessionMemory: 256,
      settings: { initialWindowSize: RECEIVE_WINDOW },
    };
    const transport = createGrpcTransport({ baseUrl: this.authority, sessionManager: this, acceptCompression: [] });
    this.service = createClient(Driftproof, transport);
  }

  async request(
    method: string,
    path: string,
    headers: OutgoingHttpHeaders,
    options: ClientSessionRequestOptions,
  ): Promise<ClientHttp2Stream> {
    const now = performance.now();
    if (now - (this.#silentSince ?? now) > LONGEST_SILENCE_MS) this.close();
    this.#silentSince ??= now;
    if (!this.#current?.usable) {
      const link = new Link(this.authority, this.#options, () => this.#links.delete(link));
      this.#links.add(link);
      this.#current = link;
    }
    const stream = await this.#current.request({ ...headers, ":method": method, ":path": path }, options);
    return stream.once("response", () => this.notifyResponseByteRead());
  }

  notifyResponseByteRead(): void {
    this.#silentSince = undefined;
  }

  close(): void {
    for (const link of this.#links) link.destroy();
    this.#current = this.#silentSince = undefined;
  }
}

/**
 * One HTTP/2 session. An error event with no listener ends the process, so the session and its streams have one for
 * life. That is why Connect's own session manager is not used: it removes its listeners while errors can still come.
 */
class Link {
  readonly #session: ClientHttp2Session;
  readonly #connected: Promise<void>;
  #streams = 0;
  #idle: NodeJS.Timeout | undefined;

  constructor(authority: string, options: SecureClientSessionOptions, onClose: () => void) {
    const session = connect(authority, options);
    this.#session = session;
    this.#connected = new Promise((resolve, reject) => {
      session.once("connect", () => {
        if (!session.destroyed) session.setLocalWindowSize(RECEIVE_WINDOW);
        resolve();
      });
      session.on("error", reject); // once it is connected, each call learns of an error from its stream
      session.once("close", () => reject(new Error("the connection was closed")));
    });
    session.on("goaway", () => {
      if (this.#streams === 0) this.destroy();
    });
    session.once("close", () => {
      clearTimeout(this.#idle);
      onClose();
    });
  }

  get usable(): boolean {
    return !this.#session.closed && !this.#session.destroyed;
  }

  async request(headers: OutgoingHttpHeaders, options: ClientSessionRequestOptions): Promise<ClientHttp2Stream> {
    this.#count(1);
    try {
      await this.#connected;
      const stream = this.#session.request(headers, options);
      return stream.on("error", () => {}).once("close", () => this.#count(-1));
    } catch (error) {
      this.#count(-1);
      throw error;
    }
  }

  /** Only a session with streams keeps the process alive. */
  #count(change: number): void {
    this.#streams += change;
    clearTimeout(this.#idle);
    if (this.#session.destroyed) return;
    if (this.#streams > 0) {
      this.#session.ref();
    } else {
      this.#session.unref();
      this.#idle = setTimeout(() => this.destroy(), IDLE_MS).unref();
    }
  }

  destroy(): void {
    this.#session.destroy(new Error("the connection was closed"), constants.NGHTTP2_CANCEL);
  }
}
