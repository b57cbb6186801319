version: "2"
linters:
  default: standard
  enable: [errorlint, forbidigo, misspell, nolintlint, revive, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    misspell:
      ignore-rules: [cancelled, labelled]
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$'
          msg: all time goes through internal/sys/clock
        - pattern: '^context\.With(Timeout|Deadline)(Cause)?$'
          msg: all time goes through internal/sys/clock
        - pattern: '^(catalog\.Catalog\.(Install|Abandon|Evict|Punch|Reject|Remove|RemoveAbandoned|Sweep)|bundlelog\.Log\.(Drop|Purge)|archive\.Archive\.Delete(Versions)?)$'
          msg: only internal/storage/gate.go removes or replaces events
  exclusions:
    presets: [std-error-handling]
    rules:
      # The clock package wraps real time. Tests, examples, benchmarks and the lab stand outside the product and measure it.
      - path: '(^internal/sys/clock/|^internal/testing/(lab|doortest)/|^cmd/driftlab/|^examples/|^audit/|^bench/|^driftprooftest/|_test\.go$)'
        linters: [forbidigo]
      - path: '^internal/storage/((archiver/|recovery/)?gate\.go$|catalog/|bundlelog/|archive/)'
        linters: [forbidigo]
        text: only internal/storage/gate.go
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
