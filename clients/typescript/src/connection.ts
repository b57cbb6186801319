import {
  type ClientHttp2Session,
  type ClientHttp2Stream,
  type ClientSessionRequestOptions,
  connect,
  constants,
  type IncomingHttpHeaders,
  type IncomingHttpStatusHeader,
  type OutgoingHttpHeaders,
  type SecureClientSessionOptions,
} from "node:http2";
import { type Client, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { Driftproof } from "./gen/driftproof/v1/driftproof_pb.js";
import { names } from "./names.js";
import { holderOf, type Revoked } from "./revoked.js";
import type { Settings } from "./settings.js";
import { contextTrusting } from "./trust.js";
import { within } from "./waiting.js";

export type Service = Client<typeof Driftproof>;
/** Brings the revocations up to date, between a link's handshake and its first request. */
type AskAgain = (signal: AbortSignal) => Promise<void>;

// HTTP/2's default of 64 KiB would make a page of events cost 16 round trips.
const RECEIVE_WINDOW = 8 << 20;
// A connection that brings no byte for this long is pinged, and after as long again it is closed. A slow one is kept.
export const QUIET_MS = 5000;
export const HANDSHAKE_LIMIT_MS = 20_000;
export const IDLE_MS = 60_000;
const SPARE_GAP_GROWTH = 1.5;

/**
 * One HTTP/2 connection to a door. It is made on the first call, and again after it fails or falls silent. Node puts
 * no limit on a handshake, and TCP takes many minutes to give up, so silence is timed here.
 */
export class Connection {
  readonly authority: string;
  readonly service: Service;
  readonly #options: SecureClientSessionOptions;
  readonly #revoked: Revoked;
  readonly #spareGapMs: () => number;
  readonly #askAgain: AskAgain;
  /** Those that a door is closing stay until their calls end. */
  readonly #links = new Set<Link>();
  #current: Link | undefined;

  /** If `spareGapMs` is not 0, it is how long a handshake may last before a spare link races it. */
  constructor(
    addr: string,
    settings: Settings,
    lookup = names.lookup,
    spareGapMs = () => 0,
    askAgain: AskAgain = async () => {},
  ) {
    this.#askAgain = askAgain;
    this.#spareGapMs = spareGapMs;
    this.authority = new URL(`${settings.tls ? "https" : "http"}://${addr}`).origin;
    this.#revoked = settings.revoked;
    this.#options = {
      get secureContext() {
        return settings.tls ? contextTrusting(settings.ca()) : undefined;
      },
      lookup,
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
    if (!this.#current?.usable) {
      this.#current = this.#dial();
      const gapMs = this.#spareGapMs();
      if (gapMs > 0) this.#race(this.#current, gapMs).catch(() => {}); // without a spare, the first link goes on
    }
    return this.#current.request({ ...headers, ":method": method, ":path": path }, options);
  }

  #dial(): Link {
    const link = new Link(this.authority, this.#options, this.#revoked, this.#askAgain, () => this.#links.delete(link));
    this.#links.add(link);
    return link;
  }

  /**
   * A load balancer may have given the link to a hung door. So while its handshake lasts, one spare after another is
   * dialled. If a spare is quicker, the calls on the first link fail, and are sent again on the spare.
   */
  async #race(first: Link, firstGapMs: number): Promise<void> {
    let spare: Link | undefined;
    for (let gapMs = firstGapMs; ; gapMs *= SPARE_GAP_GROWTH) {
      await within(gapMs, Promise.race([first.greeting, first.closed, spare?.greeting ?? first.closed]));
      const waiting = first.usable && !first.greeted;
      if (waiting && spare?.greeted) {
        this.#current = spare;
        return first.destroy();
      }
      spare?.destroy();
      if (!waiting) return;
      spare = this.#dial();
    }
  }

  /** Connect asks for this. A link counts its own bytes. */
  notifyResponseByteRead(): void {}

  /** Makes a plain GET, and returns the response's headers. */
  async get(path: string): Promise<IncomingHttpHeaders & IncomingHttpStatusHeader> {
    const stream = await this.request("GET", path, {}, {});
    return new Promise((resolve, reject) => {
      stream.once("response", resolve).once("error", reject).resume();
      stream.once("close", () => reject(new Error("the connection was closed")));
    });
  }

  close(): void {
    for (const link of this.#links) link.destroy();
    this.#current = undefined;
  }
}

/**
 * One HTTP/2 session. An error event with no listener ends the process, so the session and its streams have one for
 * life. That is why Connect's own session manager is not used: it removes its listeners while errors can still come.
 */
class Link {
  /** Whether the door has sent its settings, which ends the handshake. */
  greeted = false;
  readonly greeting: Promise<void>;
  readonly closed: Promise<void>;
  readonly #session: ClientHttp2Session;
  readonly #connected: Promise<void>;
  /** Destroys the socket, even while it is connecting. */
  readonly #hangUp = new AbortController();
  #isRevoked = () => false;
  #streams = 0;
  #ending = false;
  #idle: NodeJS.Timeout | undefined;
  /** The end of the handshake's time, and then the look for silence. */
  #watchdog = setTimeout(() => this.destroy(), HANDSHAKE_LIMIT_MS).unref();

  constructor(
    authority: string,
    options: SecureClientSessionOptions,
    revoked: Revoked,
    askAgain: AskAgain,
    onClose: () => void,
  ) {
    const session = connect(authority, {
      ...options,
      ...{ signal: this.#hangUp.signal }, // which goes on to the socket
      checkServerIdentity: (host, certificate) => {
        const holder = holderOf(certificate);
        this.#isRevoked = () => revoked.has(holder);
        return revoked.check(host, certificate);
      },
    });
    this.#session = session;
    this.#connected = new Promise((resolve, reject) => {
      session.once("connect", () => {
        if (!session.destroyed) {
          session.setLocalWindowSize(RECEIVE_WINDOW);
          this.#watchForSilence();
        }
        askAgain(this.#hangUp.signal).then(resolve, reject);
      });
      session.on("error", reject); // once it is connected, each call learns of an error from its stream
      session.once("close", () => reject(new Error("the connection was closed")));
    });
    this.#connected.catch(() => {}); // a spare has no call that would hear of it
    this.greeting = new Promise((resolve) => {
      session.once("remoteSettings", () => {
        this.greeted = true;
        resolve();
      });
    });
    this.closed = new Promise((resolve) => session.once("close", resolve));
    session.on("goaway", () => {
      if (this.#streams === 0) this.destroy();
    });
    session.once("close", () => {
      clearTimeout(this.#idle);
      clearTimeout(this.#watchdog);
      onClose();
    });
    this.#count(0);
  }

  #watchForSilence(): void {
    const session = this.#session;
    let bytes = 0;
    let pinged = false;
    clearTimeout(this.#watchdog);
    this.#watchdog = setInterval(() => {
      if (session.destroyed) return;
      const quiet = this.#streams > 0 && session.socket.bytesRead === bytes;
      bytes = session.socket.bytesRead;
      if (quiet && pinged) this.destroy();
      else if (quiet) session.ping(() => {});
      pinged = quiet;
    }, QUIET_MS).unref();
  }

  get usable(): boolean {
    return !this.#ending && !this.#session.closed && !this.#session.destroyed && !this.#isRevoked();
  }

  async request(headers: OutgoingHttpHeaders, options: ClientSessionRequestOptions): Promise<ClientHttp2Stream> {
    this.#count(1);
    try {
      await this.#connected;
      if (this.#isRevoked()) {
        this.destroy();
        throw new Error("its certificate has been revoked");
      }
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

  /**
   * This is often reached from an answer, and so from inside Node's HTTP/2 parser. Destroying a session there has
   * corrupted the heap of Node 20, so it waits for the next turn. See journal/doors-in-other-languages.md.
   */
  destroy(): void {
    this.#ending = true;
    setImmediate(() => {
      const { closed, connecting } = this.#session;
      this.#session.destroy(new Error("the connection was closed"), constants.NGHTTP2_CANCEL);
      // Node would wait for the door to hang up after its goodbye, or to answer the connect, and would fail no call meanwhile.
      if (closed || connecting) this.#hangUp.abort();
    });
  }
}
