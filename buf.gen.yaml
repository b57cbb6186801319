version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/driftproof/driftproof
  - local: protoc-gen-connect-go
    out: .
    opt: [module=github.com/driftproof/driftproof, simple]
