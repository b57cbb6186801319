import { createHash } from "node:crypto";
import { get } from "node:https";
import { checkServerIdentity, type PeerCertificate, TLSSocket } from "node:tls";
import { names } from "./names.js";
import { contextTrusting } from "./trust.js";
import { onAbort, pause, within } from "./waiting.js";

// A new client needs the answers of most addresses, or MOST_ANSWERS, since some may be revoked nodes.
const MOST_ANSWERS = 3;
const ASK_GAP_MS = 500;
// A crowded door ends a handshake within 3 s, so one that is silent for this long is dead or paused.
const SILENT_AFTER_MS = 5000;
const LONGEST_ASK_MS = 20_000;
// A pause grows with the wait so far, so that the tries of a whole fleet soon cost less than the doors can serve.
const LEAST_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 60_000;
const LONGEST_PAUSE_IF_ABSENT_MS = 2000;
const LONGEST_ANSWER = 256 << 10;

/** An absent address has no door of the cluster. */
interface Failure {
  absent: boolean;
  message: string;
}
const SILENT: Failure = { absent: false, message: "no answer" };

function failureOf(error: NodeJS.ErrnoException, socket: unknown): Failure {
  const unverified = socket instanceof TLSSocket && socket.authorizationError;
  const absent = Boolean(unverified) || error.code === "ECONNREFUSED" || error.syscall === "getaddrinfo";
  return { absent, message: error.message || String(error.code) };
}

/** Returns the name by which a node is revoked, or "" if the certificate is not a node's. */
export function holderOf({ subjectaltname, subject, serialNumber }: PeerCertificate): string {
  const node = /(?:^|, )URI:driftproof:\/\/(?:server\/(\d+)|gateway)\/([^,]+)/.exec(subjectaltname ?? "");
  if (!node) return "";
  const fields: Record<string, unknown> = { ...subject };
  const first = [fields.O].flat().includes("Driftproof") && fields.serialNumber;
  const serial = String(first || serialNumber.toLowerCase().replace(/^0+(?=.)/, ""));
  return `${node[1] ?? createHash("sha256").update(serial).digest().readBigUInt64LE() | (1n << 63n)}/${node[2]}`;
}

/**
 * The nodes whose certificates have been revoked. A door that leaves one out may only be behind, so the node stays
 * until a door says that it is readmitted.
 */
export class Revoked extends Set<string> {
  /** Node's check of the host's name, which also fails for a revoked node. */
  check(host: string, certificate: PeerCertificate): Error | undefined {
    if (this.has(holderOf(certificate))) return new Error("its certificate has been revoked");
    return checkServerIdentity(host, certificate);
  }

  /** Asks the addresses, with no key, which nodes are revoked. See journal/asking-before-the-key.md. */
  async ask(
    addrs: readonly string[],
    ca: () => string | undefined,
    signal: AbortSignal,
    waitingFor: (obstacle: string) => void,
  ): Promise<void> {
    if (addrs.length < 2) return;
    const first = Math.floor(Math.random() * addrs.length);
    const failed = new Map([...addrs.slice(first), ...addrs.slice(0, first)].map((addr) => [addr, SILENT]));
    const mayFail = addrs.length - Math.min(Math.floor(addrs.length / 2) + 1, MOST_ANSWERS);
    const began = performance.now();
    for (let round = 0; ; round++) {
      await this.#askEach(failed, mayFail, ca(), Math.min(SILENT_AFTER_MS * 2 ** round, LONGEST_ASK_MS), signal);
      signal.throwIfAborted();
      const restAreAbsent = [...failed.values()].every(({ absent }) => absent);
      if (failed.size <= mayFail || (failed.size < addrs.length && restAreAbsent)) return;
      const each = [...failed].map(([addr, { message }]) => `${addr}: ${message}`).join("; ");
      waitingFor(`too few addresses say which certificates are revoked (${each})`);
      const longest = restAreAbsent ? LONGEST_PAUSE_IF_ABSENT_MS : LONGEST_PAUSE_MS;
      await pause(LEAST_PAUSE_MS + Math.random() * Math.min(performance.now() - began, longest), signal);
    }
  }

  /** Asks as many at once as must still answer, and one more after each gap in which nothing happens. */
  async #askEach(
    failed: Map<string, Failure>,
    mayFail: number,
    ca: string | undefined,
    limitMs: number,
    signal: AbortSignal,
  ): Promise<void> {
    const unasked = [...failed.keys()];
    const running = new Map<AbortController, Promise<void>>();
    const hangUp = () => {
      for (const question of running.keys()) question.abort();
    };
    const start = (addr: string) => {
      const question = new AbortController();
      const timer = setTimeout(() => question.abort(), limitMs);
      const ended = this.#fetch(addr, ca, question.signal).then((failure) => {
        clearTimeout(timer);
        running.delete(question);
        if (failure) failed.set(addr, question.signal.aborted ? SILENT : failure);
        else failed.delete(addr);
      });
      running.set(question, ended);
    };
    const stop = onAbort(signal, hangUp);
    for (let spares = 0; failed.size > mayFail && !signal.aborted && running.size + unasked.length > 0; ) {
      unasked.splice(0, Math.max(failed.size - mayFail + spares - running.size, 0)).forEach(start);
      if (!(await within(ASK_GAP_MS, Promise.race(running.values())))) spares++;
    }
    stop();
    hangUp();
  }

  /** It hears any node, or a revoked one could keep the sound ones from being heard by calling them revoked. */
  #fetch(addr: string, ca: string | undefined, signal: AbortSignal): Promise<Failure | undefined> {
    const lookup = names.nextLookup(`asking ${addr}`); // with turns of its own, apart from those of the visits
    const options = { agent: false, lookup, secureContext: contextTrusting(ca), signal };
    return new Promise((resolve) => {
      const fail = (error: Error) => resolve(failureOf(error, request.socket));
      const request = get(`https://${addr}/revoked`, options, (response) => {
        let text = "";
        response.on("data", (more) => {
          text += more;
          if (text.length > LONGEST_ANSWER) request.destroy();
        });
        response.on("error", fail).on("end", () => {
          if (response.statusCode === 200) for (const holder of text.match(/\S+/g) ?? []) this.add(holder);
          // With a 404 its release has no list, and so neither has its cluster.
          else if (response.statusCode !== 404) fail(new Error("the door hears no server"));
          resolve(undefined);
        });
      }).on("error", fail);
    });
  }
}
