import type { ClientHttp2Stream, SecureClientSessionOptions } from "node:http2";
import { type Client, createClient } from "@connectrpc/connect";
import { createGrpcTransport, Http2SessionManager } from "@connectrpc/connect-node";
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
  #manager: Http2SessionManager | undefined;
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

  async request(...args: Parameters<Http2SessionManager["request"]>): Promise<ClientHttp2Stream> {
    const now = performance.now();
    if (now - (this.#silentSince ?? now) > LONGEST_SILENCE_MS) this.close();
    this.#silentSince ??= now;
    this.#manager ??= new Http2SessionManager(this.authority, { idleConnectionTimeoutMs: IDLE_MS }, this.#options);
    const fresh = this.#manager.state() !== "open" && this.#manager.state() !== "idle";
    const stream = await this.#manager.request(...args);
    if (fresh) stream.session?.setLocalWindowSize(RECEIVE_WINDOW);
    return stream.once("response", () => this.notifyResponseByteRead());
  }

  notifyResponseByteRead(): void {
    this.#silentSince = undefined;
  }

  close(): void {
    this.#manager?.abort();
    this.#manager = this.#silentSince = undefined;
  }
}
