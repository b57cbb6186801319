import { readFileSync } from "node:fs";
import { createSecureContext, type SecureContext } from "node:tls";

const SYSTEM_CA_FILES = [
  "/etc/ssl/certs/ca-certificates.crt",
  "/etc/pki/tls/certs/ca-bundle.crt",
  "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
  "/etc/ssl/ca-bundle.pem",
  "/etc/ssl/cert.pem",
];

/** Reads the system's CAs, and any that Node was told to add. With undefined, Node uses its own list. */
export function systemCAs(): string | undefined {
  const { SSL_CERT_FILE: named, NODE_EXTRA_CA_CERTS: extra } = process.env;
  for (const path of named ? [named] : SYSTEM_CA_FILES) {
    const pem = readIfThere(path);
    if (pem) return `${pem}\n${extra ? readIfThere(extra) : ""}`;
  }
  return undefined;
}

function readIfThere(path: string): string {
  try {
    return readFileSync(path, "utf8");
  } catch {
    return "";
  }
}

let latest: { ca: string | undefined; context: SecureContext } | undefined;

/** Parses the CAs only when they have changed, since a system's take tens of milliseconds. */
export function contextTrusting(ca: string | undefined): SecureContext {
  if (!latest || latest.ca !== ca) {
    // A CA is trusted even if it is no root.
    latest = { ca, context: createSecureContext({ ca, minVersion: "TLSv1.3", allowPartialTrustChain: true }) };
  }
  return latest.context;
}
