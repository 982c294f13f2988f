version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # Each folder may import only those below it, as docs/architecture.md shows. Tests may import any.
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          deny: &others [{pkg: sluice.dev/sluice, desc: it is not in a lower layer}]
          allow:
            - sluice.dev/sluice/internal/base
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          deny: *others
          allow:
            - sluice.dev/sluice/internal/base
            - sluice.dev/sluice/internal/protocol
        engine:
          files: ["**/internal/engine/**", "!$test"]
          list-mode: lax
          deny: *others
          allow:
            - sluice.dev/sluice/internal/base
            - sluice.dev/sluice/internal/protocol
            - sluice.dev/sluice/internal/engine
        node:
          files: ["**/internal/node/**", "!**/internal/node/nodetest/**", "!$test"]
          list-mode: lax
          deny: *others
          allow:
            - sluice.dev/sluice/internal/base
            - sluice.dev/sluice/internal/protocol
            - sluice.dev/sluice/internal/engine
            - sluice.dev/sluice/internal/node
        # The rows of internal/node/doc.go, from the bottom.
        node-foundations:
          files: ["**/internal/node/{sched,blackbox,reply,redact,celldb,schemaonly,heartbeat}/**", "!$test"]
          list-mode: lax
          deny: &higher [{pkg: sluice.dev/sluice/internal/node, desc: it is not in a lower row of internal/node/doc.go}]
          allow:
            - sluice.dev/sluice/internal/node/sched
            - sluice.dev/sluice/internal/node/blackbox
            - sluice.dev/sluice/internal/node/reply
            - sluice.dev/sluice/internal/node/redact
            - sluice.dev/sluice/internal/node/celldb
            - sluice.dev/sluice/internal/node/schemaonly
            - sluice.dev/sluice/internal/node/heartbeat
        node-kernel:
          files: ["**/internal/node/kernel/**", "!$test"]
          list-mode: lax
          deny: *higher
          allow:
            - sluice.dev/sluice/internal/node/sched
            - sluice.dev/sluice/internal/node/blackbox
            - sluice.dev/sluice/internal/node/reply
            - sluice.dev/sluice/internal/node/redact
            - sluice.dev/sluice/internal/node/celldb
            - sluice.dev/sluice/internal/node/schemaonly
            - sluice.dev/sluice/internal/node/heartbeat
        node-shared:
          files: ["**/internal/node/{timers,delivery,hold,answers,overwrite,upkeep,snapshot,command}/**", "!$test"]
          list-mode: lax
          deny: *higher
          allow:
            - sluice.dev/sluice/internal/node/sched
            - sluice.dev/sluice/internal/node/blackbox
            - sluice.dev/sluice/internal/node/reply
            - sluice.dev/sluice/internal/node/redact
            - sluice.dev/sluice/internal/node/celldb
            - sluice.dev/sluice/internal/node/schemaonly
            - sluice.dev/sluice/internal/node/heartbeat
            - sluice.dev/sluice/internal/node/kernel
            - sluice.dev/sluice/internal/node/timers
            - sluice.dev/sluice/internal/node/delivery
            - sluice.dev/sluice/internal/node/hold
            - sluice.dev/sluice/internal/node/answers
            - sluice.dev/sluice/internal/node/overwrite
            - sluice.dev/sluice/internal/node/upkeep
            - sluice.dev/sluice/internal/node/snapshot
            - sluice.dev/sluice/internal/node/command
        node-features:
          files: ["**/internal/node/{sockets,mail,tasks,purging}/**", "!$test"]
          list-mode: lax
          deny: *higher
          allow:
            - sluice.dev/sluice/internal/node/sched
            - sluice.dev/sluice/internal/node/blackbox
            - sluice.dev/sluice/internal/node/reply
            - sluice.dev/sluice/internal/node/redact
            - sluice.dev/sluice/internal/node/celldb
            - sluice.dev/sluice/internal/node/schemaonly
            - sluice.dev/sluice/internal/node/heartbeat
            - sluice.dev/sluice/internal/node/kernel
            - sluice.dev/sluice/internal/node/timers
            - sluice.dev/sluice/internal/node/delivery
            - sluice.dev/sluice/internal/node/hold
            - sluice.dev/sluice/internal/node/answers
            - sluice.dev/sluice/internal/node/overwrite
            - sluice.dev/sluice/internal/node/upkeep
            - sluice.dev/sluice/internal/node/snapshot
            - sluice.dev/sluice/internal/node/command
        node-composition:
          files: ["**/internal/node/{request,features,restore}/**", "!$test"]
          list-mode: lax
          deny: *higher
          allow:
            - sluice.dev/sluice/internal/node/sched
            - sluice.dev/sluice/internal/node/blackbox
            - sluice.dev/sluice/internal/node/reply
            - sluice.dev/sluice/internal/node/redact
            - sluice.dev/sluice/internal/node/celldb
            - sluice.dev/sluice/internal/node/schemaonly
            - sluice.dev/sluice/internal/node/heartbeat
            - sluice.dev/sluice/internal/node/kernel
            - sluice.dev/sluice/internal/node/timers
            - sluice.dev/sluice/internal/node/delivery
            - sluice.dev/sluice/internal/node/hold
            - sluice.dev/sluice/internal/node/answers
            - sluice.dev/sluice/internal/node/overwrite
            - sluice.dev/sluice/internal/node/upkeep
            - sluice.dev/sluice/internal/node/snapshot
            - sluice.dev/sluice/internal/node/command
            - sluice.dev/sluice/internal/node/sockets
            - sluice.dev/sluice/internal/node/mail
            - sluice.dev/sluice/internal/node/tasks
            - sluice.dev/sluice/internal/node/purging
        node-entry-points:
          files: ["**/internal/node/{admission,rehearsal,operator,settle,backup,migrator}/**", "!$test"]
          list-mode: lax
          deny: *higher
          allow:
            - sluice.dev/sluice/internal/node/sched
            - sluice.dev/sluice/internal/node/blackbox
            - sluice.dev/sluice/internal/node/reply
            - sluice.dev/sluice/internal/node/redact
            - sluice.dev/sluice/internal/node/celldb
            - sluice.dev/sluice/internal/node/schemaonly
            - sluice.dev/sluice/internal/node/heartbeat
            - sluice.dev/sluice/internal/node/kernel
            - sluice.dev/sluice/internal/node/timers
            - sluice.dev/sluice/internal/node/delivery
            - sluice.dev/sluice/internal/node/hold
            - sluice.dev/sluice/internal/node/answers
            - sluice.dev/sluice/internal/node/overwrite
            - sluice.dev/sluice/internal/node/upkeep
            - sluice.dev/sluice/internal/node/snapshot
            - sluice.dev/sluice/internal/node/command
            - sluice.dev/sluice/internal/node/sockets
            - sluice.dev/sluice/internal/node/mail
            - sluice.dev/sluice/internal/node/tasks
            - sluice.dev/sluice/internal/node/purging
            - sluice.dev/sluice/internal/node/request
            - sluice.dev/sluice/internal/node/features
            - sluice.dev/sluice/internal/node/restore
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          list-mode: lax
          deny: *others
          allow:
            - sluice.dev/sluice/internal/base
            - sluice.dev/sluice/internal/protocol
            - sluice.dev/sluice/internal/gateway
        supervisor:
          files: ["**/internal/supervisor/**", "!$test"]
          list-mode: lax
          deny: *others
          allow:
            - sluice.dev/sluice/internal/base
            - sluice.dev/sluice/internal/protocol
            - sluice.dev/sluice/internal/supervisor
        relay:
          files: ["**/internal/relay/**", "!$test"]
          list-mode: lax
          deny: *others
          allow:
            - sluice.dev/sluice/internal/base
            - sluice.dev/sluice/internal/protocol
            - sluice.dev/sluice/internal/engine/nodelog
        store:
          files: ["**/internal/store/**", "!$test"]
          list-mode: lax
          deny: *others
          allow:
            - sluice.dev/sluice/internal/base
            - sluice.dev/sluice/internal/store
        controller:
          files: ["**/internal/controller/**", "!$test"]
          list-mode: lax
          deny: *others
          allow:
            - sluice.dev/sluice/internal/base
            - sluice.dev/sluice/internal/protocol
            - sluice.dev/sluice/internal/engine/nodelog
            - sluice.dev/sluice/internal/controller
    errcheck:
      exclude-functions:
        - (net/http.ResponseWriter).Write
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^engine\.Engine\.Begin$
          msg: a node enters a cell only through kernel.Commit, which names the work's class
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      # Unchecked Close, Flush, os.Remove and printing.
      - std-error-handling
    rules:
      - linters: [forbidigo]
        path-except: ^internal/node/
      - linters: [forbidigo]
        path: ^internal/node/(kernel/transact\.go|snapshot/copy\.go|nodetest/)|_test\.go$

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
