version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocritic
    - intrange
    - misspell
    - nilerr
    - nolintlint
    - predeclared
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        patient-records-stay-at-sites:
          files:
            - "**/internal/coordinator/**"
            - "**/internal/store/**"
            - "**/internal/platform/wire/**"
            - "**/internal/platform/transport/**"
            - "**/internal/platform/node/**"
            - "**/client/**"
          deny:
            - pkg: tolvera.example/oncopool/internal/site
              desc: patient records must have no import path out of the site process
        pure-packages:
          list-mode: lax
          files:
            - "**/internal/method/profile/**"
            - "**/internal/method/evidence/**"
            - "**/internal/method/pooling/**"
            - "**/internal/method/answer/**"
            - "**/internal/method/gather/**"
            - "**/internal/platform/varint/**"
            - "!$test"
          allow:
            - tolvera.example/oncopool/internal/method/profile
            - tolvera.example/oncopool/internal/method/evidence
            - tolvera.example/oncopool/internal/method/pooling
            - tolvera.example/oncopool/internal/method/answer
            - tolvera.example/oncopool/internal/method/gather
            - tolvera.example/oncopool/internal/platform/varint
          deny:
            - pkg: tolvera.example/oncopool/
              desc: a pure package imports only other pure packages
            - pkg: os
              desc: a pure package does no I/O
            - pkg: net
              desc: a pure package does no I/O
            - pkg: log
              desc: a pure package does no I/O
            - pkg: syscall
              desc: a pure package does no I/O
    errcheck:
      exclude-functions:
        - (net/http.ResponseWriter).Write
        - (*text/tabwriter.Writer).Write
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
