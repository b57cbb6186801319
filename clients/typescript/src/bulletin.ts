import { randomBytes, verify, X509Certificate } from "node:crypto";
import { get } from "node:https";
import { connect, type LookupFunction } from "node:net";
import { checkServerIdentity, type TLSSocket } from "node:tls";
import { holderOf } from "./revoked.js";
import { contextTrusting } from "./trust.js";

const LONGEST_ANSWER = 256 << 10;

/** What a door tells a client that has yet to send its key. docs/reference/http-api.md has the format. */
export class Bulletin {
  readonly #lines: [word: string, value: string][];

  /** The signer is the holder of the door's certificate, or "" for a proxy that ends TLS. */
  constructor(
    readonly signer: string,
    text: string,
  ) {
    this.#lines = [...text.matchAll(/^(?:(\S+) )?(.+)$/gm)].map(([, word, value]) => [word ?? "revoked", value ?? ""]);
  }

  get cluster(): string {
    return this.signer.slice(this.signer.indexOf("/") + 1);
  }

  /** Whether the door hears a leader, and so knows of the latest revocations. */
  get current(): boolean {
    return this.all("current").length > 0;
  }

  all(word: "current" | "crowd" | "revoked" | "door" | "server" | "zone"): string[] {
    return this.#lines.filter(([each]) => each === word).map(([, value]) => value);
  }
}

export interface Question {
  addr: string;
  ca: string | undefined;
  lookup: LookupFunction;
  signal: AbortSignal;
}

/** Asks with no handshake. It rejects if nothing takes the connection, and gives undefined if no bulletin passes. */
export function askInTheClear({ addr, ca, lookup, signal }: Question): Promise<Bulletin | undefined> {
  const colon = addr.lastIndexOf(":");
  const [host, nonce] = [addr.slice(0, colon).replace(/^\[|\]$/g, ""), randomBytes(16).toString("hex")];
  return new Promise((resolve, reject) => {
    let [answer, connected] = [Buffer.alloc(0), false];
    const socket = connect({ host, port: Number(addr.slice(colon + 1)), lookup, signal }, () => {
      connected = true;
      socket.write(`GET /bulletin/${nonce} HTTP/1.0\r\n\r\n`);
    });
    socket.on("data", (more: Buffer) => {
      answer = Buffer.concat([answer, more]);
      if (answer.length > LONGEST_ANSWER) socket.destroy();
    });
    socket.on("error", (error) => (connected && !signal.aborted) || reject(error));
    socket.on("close", () => resolve(checked(answer.toString(), nonce, host, ca ?? "")));
  });
}

/** Node checks a chain only in a handshake. So this passes only a certificate that a trusted CA has signed itself. */
function checked(answer: string, nonce: string, host: string, ca: string): Bulletin | undefined {
  const [, signature = "", coded = "", text = ""] = /\r\n\r\n(\S+) (\S+)[^\n]*\n(.*)/s.exec(answer) ?? [];
  const isValid = ({ validFrom, validTo }: X509Certificate) =>
    Date.parse(validFrom) <= Date.now() && Date.now() <= Date.parse(validTo);
  try {
    const leaf = new X509Certificate(Buffer.from(coded, "base64"));
    const [fields, key] = [leaf.toLegacyObject(), leaf.publicKey];
    const issued = (ca.match(/-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----/g) ?? []).some((pem) => {
      const issuer = new X509Certificate(pem);
      return issuer.ca && isValid(issuer) && leaf.checkIssued(issuer) && leaf.verify(issuer.publicKey);
    });
    const message = Buffer.from(`driftproof bulletin 1\n${nonce}\n${text}`);
    const hash = key.asymmetricKeyType === "ed25519" ? null : "sha256";
    const signed = verify(hash, message, key, Buffer.from(signature, "base64"));
    const passes = issued && signed && isValid(leaf) && holderOf(fields) && !checkServerIdentity(host, fields);
    return passes ? new Bulletin(holderOf(fields), text) : undefined;
  } catch {
    return undefined; // TLS says best what is wrong
  }
}

/** It hears any node, or a revoked one could keep the sound ones from being heard by calling them revoked. */
export function askOverTls({ addr, ca, lookup, signal }: Question): Promise<Bulletin> {
  const headers = { "driftproof-bulletin": "1" };
  const options = { agent: false, headers, lookup, secureContext: contextTrusting(ca), signal };
  return new Promise((resolve, reject) => {
    const request = get(`https://${addr}/revoked`, options, (response) => {
      const signer = holderOf((response.socket as TLSSocket).getPeerCertificate());
      let text = "";
      response.on("data", (more) => {
        text += more;
        if (text.length > LONGEST_ANSWER) request.destroy();
      });
      response.on("error", reject).on("end", () => {
        if (response.statusCode === 200) resolve(new Bulletin(signer, text));
        // With a 404 its release has no list, and so neither has its cluster.
        else if (response.statusCode === 404) resolve(new Bulletin(signer, ""));
        else reject(new Error("the door hears no server"));
      });
    }).on("error", reject);
  });
}
