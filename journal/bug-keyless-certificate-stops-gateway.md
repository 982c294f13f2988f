# One bad certificate kept a gateway from starting

**Found by** an independent tester of the admitted limits (a model). A certificate in `--tls-dir` lacked its key. The running gateway only warned. After a crash it exited 1, and no fleet was served.

**Cause.** Any error of the first reading was fatal, though later readings pass over a bad pair.

**Fix.** A gateway starts with the certificates that it can read, and warns of the others. It still refuses to start with none, or without the one that `--tls-cert` names, which is every fleet's.
A second tester (a model) showed that a folder which had gone missing still stopped it. It now starts with `--tls-cert` alone.

**Test.** `TestOneDomainsBadCertificateKeepsNoGatewayFromStarting`.
