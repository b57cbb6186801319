// The package has types only for its other polynomial, whose functions are the same.
declare module "crc-32/crc32c.js" {
  export * as default from "crc-32";
}
