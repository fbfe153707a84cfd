# H14: a stranger filled the heap through the console's port

**How it showed.** A client asked TLS for new keys again and again, and read nothing. The answers queued on the heap.

**Cause.** `HttpServer` went on reading from a connection that it could not write to. So did the HTTP codec's own refusals pile up.

**Fix.** `ReadWhileWritable` holds back every read, also those that decoders ask for, until the client has taken what was sent.

**Test.** `HttpServerTest.aClientThatTakesNoAnswersIsNotReadFrom`.
