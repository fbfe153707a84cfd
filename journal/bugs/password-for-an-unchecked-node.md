# Commands gave their password to any node that asked (K49)

**Found by** a review of the documents' known limits (model-run).

**How it showed.** Without `PGSSLMODE`, `shunt` took libpq's `prefer`: it would run SCRAM in the clear, or with any certificate.

**Cause.** The default had to serve `shunt up`, which has no TLS.

**Fix.** Unless a mode is stated, the first connection may give no password. If the node asks for one, a second is made with TLS, channel binding and `verify-full`.
Channel binding alone stops a relay, but an impostor still gets a proof to guess at offline. It is accepted only on loopback, when no authority is given.
A password's presence could not decide it, as `PGPASSWORD` is often set for another database.

**Cost.** Whoever gave only a password to another machine must also set `PGSSLROOTCERT`, and to a cluster without credentials `PGSSLMODE=disable`. Without a stated mode, each login takes two connections.

**Test.** `ImpostorTest`.

**Left.** Another user of the machine can listen on loopback while a node is down, and so get a proof to guess at. We required the authority there too, and undid that: it broke every script that
gives a local cluster only `PGPASSWORD`, the probes of other security bugs among them. `SecurityIT.theCommandLineGivesNoProofToANodeThatItCannotCheckEvenOnLoopback` is expected to fail.
