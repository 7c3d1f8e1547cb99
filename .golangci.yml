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
            - "**/internal/node/**"
            - "**/client/**"
          deny:
            - pkg: tolvera.example/oncopool/internal/site
              desc: patient records must have no import path out of the site process
            - pkg: tolvera.example/oncopool/internal/ingest/importer
              desc: patient records must have no import path out of the site process
        platform-excludes-roles:
          files:
            - "**/internal/platform/**"
            - "!$test"
          deny:
            - pkg: tolvera.example/oncopool/internal/coordinator
              desc: platform is below every role
            - pkg: tolvera.example/oncopool/internal/identity/authority
              desc: platform is below every role
            - pkg: tolvera.example/oncopool/internal/node
              desc: platform is below every role
            - pkg: tolvera.example/oncopool/internal/site
              desc: platform is below every role
            - pkg: tolvera.example/oncopool/internal/store
              desc: platform is below every role
        entry-and-relay-are-below-http:
          files:
            - "**/internal/coordinator/{backend,entry,relay,flow,mesh}/*.go"
          deny:
            - pkg: tolvera.example/oncopool/internal/coordinator/api
              desc: the HTTP layer and the entry share only package backend
        roles-exclude-testbed:
          files:
            - "**/internal/**"
            - "**/client/**"
            - "!**/internal/testbed/**"
            - "!**/*test/*.go"
            - "!$test"
          deny:
            - pkg: tolvera.example/oncopool/internal/testbed
              desc: only commands and tests import the testbed
        method-versions-read-no-clinical-rule:
          files:
            - "**/internal/method/{evidence,decision,hazard,frozen}/**"
            - "!$test"
          deny:
            - pkg: tolvera.example/oncopool/internal/method/vocabulary
              desc: a saved answer must not change with a release's vocabulary or clinical rules
            - pkg: tolvera.example/oncopool/internal/method/notation
              desc: a saved answer must not change with a release's vocabulary or clinical rules
            - pkg: tolvera.example/oncopool/internal/method/eligibility
              desc: a saved answer must not change with a release's vocabulary or clinical rules
            - pkg: tolvera.example/oncopool/internal/method/definition
              desc: a saved answer must not change with a release's vocabulary or clinical rules
            - pkg: tolvera.example/oncopool/internal/method/drug
              desc: a saved answer must not change with a release's vocabulary or clinical rules
        only-studies-inspect-frozen-methods:
          files:
            - "!**/internal/testbed/**"
            - "!$test"
          deny:
            - pkg: tolvera.example/oncopool/internal/method/frozen/inspect
              desc: the product only reads, verifies and decides
        pure-packages:
          list-mode: lax
          files:
            - "**/internal/method/**"
            - "**/internal/platform/{lazyregexp,varint}/**"
            - "!$test"
          allow:
            - tolvera.example/oncopool/internal/method
            - tolvera.example/oncopool/internal/platform/lazyregexp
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
