# H5: a stranger stopped a node through its second port

**How it showed.** Silent connections to the port for nodes used up the process's files, and the log then could not open one.

**Cause.** `NettyTransport` accepted any number of connections.

**Fix.** `Strangers` allows 256 that have not yet finished TLS and the greeting. Beyond that, the address with most loses its oldest.

**Test.** `NettyTransportTest.connectionsThatDoNotGreetAreBoundedAndKeepNoPeerOut`.
