import { createHash } from "node:crypto";
import { get } from "node:https";
import { checkServerIdentity, type PeerCertificate } from "node:tls";
import { names } from "./names.js";
import { contextTrusting } from "./trust.js";
import { pause, sharedController } from "./waiting.js";

// A new client asks its addresses until most have answered, or MOST_ANSWERS, since some may be revoked nodes.
const MOST_ANSWERS = 3;
const ASK_GAP_MS = 100;
const ASK_LIMIT_MS = 2000;
const LONGEST_ANSWER = 256 << 10;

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

  /** Asks the addresses, with no key, which nodes are revoked. */
  async ask(addrs: readonly string[], ca: string | undefined): Promise<void> {
    if (addrs.length < 2) return;
    const enough = Math.min(Math.floor(addrs.length / 2) + 1, MOST_ANSWERS);
    const asking = sharedController();
    const options = {
      agent: false,
      checkServerIdentity: this.check.bind(this),
      lookup: names.lookup,
      secureContext: contextTrusting(ca),
      signal: asking.signal,
    };
    const fetch = (addr: string) =>
      new Promise<string>((resolve, reject) => {
        const request = get(`https://${addr}/revoked`, options, (response) => {
          if (response.statusCode === 404) resolve(""); // its release has no list, and so neither has its cluster
          let text = "";
          response.on("data", (more) => {
            text += more;
            if (text.length > LONGEST_ANSWER) request.destroy();
          });
          response.on("error", reject).on("end", () => (response.statusCode === 200 ? resolve(text) : reject()));
        }).on("error", reject);
      });
    let answers = 0;
    const first = Math.floor(Math.random() * addrs.length);
    const timer = setTimeout(() => asking.abort(), ASK_LIMIT_MS);
    await Promise.allSettled(
      [...addrs.slice(first), ...addrs.slice(0, first)].map(async (addr, i) => {
        await pause(Math.max(i + 1 - enough, 0) * ASK_GAP_MS, asking.signal);
        for (const holder of (await fetch(addr)).match(/\S+/g) ?? []) this.add(holder);
        if (++answers === enough) asking.abort();
      }),
    );
    clearTimeout(timer);
  }
}
