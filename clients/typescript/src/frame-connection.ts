import { connect, isIP, type LookupFunction, type Socket } from "node:net";
import { connect as connectSecurely, TLSSocket } from "node:tls";
import { HANDSHAKE_LIMIT_MS, IDLE_MS, QUIET_MS } from "./connection.js";
import type { Directory } from "./directory.js";
import type { Health } from "./door.js";
import { messageOf } from "./errors.js";
import type { Credit } from "./frames/flow.js";
import { type Ack, FrameReader, type Listener, type Probed, type Welcome } from "./frames/reader.js";
import { type Request, Unanswered } from "./frames/unanswered.js";
import { FrameWriter, loadHash } from "./frames/writer.js";
import type { Error as Refusal } from "./gen/driftproof/v1/driftproof_pb.js";
import { askAgain } from "./inquiry.js";
import { holderOf } from "./revoked.js";
import { contextTrusting } from "./trust.js";

/** By this name TLS finds out whether the other end takes frames, before any key is sent. */
const PROTOCOL = "driftproof/1";
/** One such answer may have overtaken the acks. */
const EMPTY_ANSWERS = 2;

/** A connection has "served" if the door has answered appends on it, or had nothing to answer. */
export type Ending = "served" | "failed" | "only HTTP";

/** Hears from a connection. */
export interface Owner extends Pick<Listener, "welcomed" | "replied" | "noticed"> {
  /** A request has all its acks. */
  answered(): void;
  /** The door has had all the appends for some seconds, and has answered none. */
  holding(): void;
  ended(ending: Ending, why: string): void;
}

/**
 * A connection that carries appends and renewals in the door's own frames. It ends itself if it brings no byte for
 * 10 s while anything is under way. A slow one is kept.
 */
export class FrameConnection implements Listener {
  /** It has brought no byte since its latest renewal. */
  silentSinceRenewal = false;
  readonly #directory: Directory;
  readonly #owner: Owner;
  readonly #reader = new FrameReader(this);
  readonly #probes: ((health: Health) => void)[] = [];
  #unanswered: Unanswered | undefined;
  #socket: Socket | undefined;
  #holder = "";
  #ending: Ending = "failed";
  #closed = false;
  #greeted = false;
  #pinged = false;
  #receiving = false;
  #emptyAnswers = 0;
  #usedAt = performance.now();
  /** The end of the handshake's time, and then the look for silence. */
  #watchdog = setTimeout(() => this.close("the handshake timed out"), HANDSHAKE_LIMIT_MS).unref();

  constructor(addr: string, directory: Directory, lookup: LookupFunction, owner: Owner) {
    this.#directory = directory;
    this.#owner = owner;
    this.#dial(addr, lookup).catch((failure: unknown) => this.close(messageOf(failure)));
  }

  async #dial(addr: string, lookup: LookupFunction): Promise<void> {
    this.#unanswered = new Unanswered(await loadHash());
    if (this.#closed) return;
    const { settings } = this.#directory;
    const colon = addr.lastIndexOf(":");
    const host = addr.slice(0, colon).replace(/^\[(.*)\]$/, "$1");
    const to = { host: host.toLowerCase(), port: Number(addr.slice(colon + 1)), lookup };
    const socket = settings.tls
      ? connectSecurely({
          ...to,
          ...(!isIP(host) && { servername: to.host }),
          secureContext: contextTrusting(settings.ca()),
          ALPNProtocols: [PROTOCOL, "h2"],
          checkServerIdentity: (name, certificate) => {
            this.#holder = holderOf(certificate);
            return settings.revoked.check(name, certificate);
          },
        })
      : connect(to);
    // A session's timers keep the process alive.
    this.#socket = socket.unref().setNoDelay();
    socket.on("error", (error) => this.close(error.message));
    socket.once("close", () => this.close("the door closed the connection"));
    socket.on("data", (bytes) => this.#guarded(() => this.#read(bytes)));
    socket.once(settings.tls ? "secureConnect" : "connect", () => {
      const over = new AbortController();
      socket.once("close", () => over.abort());
      askAgain(this.#directory, addr, over.signal).then(
        () => this.#guarded(() => this.#speak(socket)),
        (failure: unknown) => this.close(messageOf(failure)),
      );
    });
  }

  /** Whatever fails, what was under way is sent again. An error thrown to the socket would end the process. */
  #guarded(work: () => void): void {
    try {
      work();
    } catch (failure) {
      this.#ending = "failed";
      this.close(messageOf(failure));
    }
  }

  #speak(socket: Socket): void {
    if (socket instanceof TLSSocket && socket.alpnProtocol !== PROTOCOL) {
      this.#ending = "only HTTP";
      this.close("the other end takes no frames");
      return;
    }
    const { cluster, founding, settings } = this.#directory;
    const number = /^[\da-f]{1,16}$/i.test(founding) ? BigInt(`0x${founding}`) : 0n;
    this.#write(new FrameWriter().hello(cluster, settings.key(), number));
  }

  #write(frames: FrameWriter): void {
    if (this.#directory.settings.revoked.has(this.#holder)) this.close("its certificate has been revoked");
    if (!this.#closed) this.#socket?.write(frames.finish());
  }

  send(request: Request, secret: bigint): void {
    this.#usedAt = request.sentAt;
    const frames = new FrameWriter(request.cost);
    if (this.#unanswered?.send(request, secret, frames)) this.#write(frames);
    else this.close("too many appends are unanswered");
  }

  renew(id: bigint, request: Uint8Array): void {
    this.#usedAt = performance.now();
    this.silentSinceRenewal = true;
    this.#write(new FrameWriter().renew(id, request));
  }

  probe(then: (health: Health) => void): void {
    this.#probes.push(then);
    this.#write(new FrameWriter().probe());
  }

  #read(bytes: Buffer): void {
    if (this.#closed) return;
    this.silentSinceRenewal = this.#pinged = false;
    if (this.#greeted) this.#watchdog.refresh();
    this.#reader.read(bytes);
  }

  welcomed(welcome: Welcome): void {
    if (this.#closed) return;
    if (!this.#greeted) {
      this.#greeted = true;
      clearTimeout(this.#watchdog);
      this.#watchdog = setInterval(() => this.#guarded(() => this.#quiet()), QUIET_MS).unref();
    }
    this.#owner.welcomed(welcome);
  }

  /** The same append is then sent over gRPC, which gives the verdict. */
  refused(error: Refusal): void {
    this.#ending = "failed";
    this.close(error.message);
  }

  credited(credit: Credit): void {
    this.#unanswered?.credited(credit);
  }

  held(ms: number): void {
    this.#unanswered?.held(ms);
  }

  acked(ack: Ack): void {
    this.#ending = "served";
    this.#emptyAnswers = 0;
    if (!this.#closed && this.#unanswered?.acked(ack, performance.now())) this.#owner.answered();
  }

  probed({ hasLeader, holdsAppends, receiving, leaderIsLate }: Probed): void {
    const then = receiving ? undefined : this.#probes.shift();
    then?.(hasLeader && !leaderIsLate ? "well" : "leaderless");
    if (then && holdsAppends && !this.#receiving) this.#owner.holding();
    this.#receiving = receiving;
    if (receiving || holdsAppends) this.#emptyAnswers = 0;
  }

  replied(id: bigint, answer: Buffer | Refusal): void {
    if (!this.#closed) this.#owner.replied(id, answer);
  }

  noticed(secret: bigint, version: bigint): void {
    if (!this.#closed) this.#owner.noticed(secret, version);
  }

  /** Asks a quiet door for a sign of life, if anything is under way. */
  #quiet(): void {
    const appending = !this.#unanswered?.empty;
    if (this.#pinged) {
      this.close("the connection fell silent");
    } else if (appending && this.#emptyAnswers >= EMPTY_ANSWERS) {
      this.close("the door no longer has the appends");
    } else if (appending || this.#probes.length > 0 || this.silentSinceRenewal) {
      if (appending) this.#emptyAnswers++;
      this.#pinged = true;
      this.probe(() => {});
    } else if (performance.now() - this.#usedAt > IDLE_MS) {
      this.#ending = "served";
      this.close("the connection was idle");
    }
  }

  close(why: string): void {
    if (this.#closed) return;
    this.#closed = true;
    clearTimeout(this.#watchdog);
    this.#socket?.destroy();
    this.#owner.ended(this.#ending, why);
    for (const then of this.#probes.splice(0)) then("dead");
  }
}
