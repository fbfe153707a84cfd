# Eight modules, the field's words, and typed procedures

**Problem.** At `165e749`, 39 packages stood side by side on 14 levels. A test kept them free of cycles, but the folders did not
show the design, every package could use every library, and nothing could be built alone. More than 40 names stood for two or
three classes. Raft's voters were "seats", a store's inputs "feeds", and a partial aggregate a "tally".

**Options.**
1. Nest the packages, as `dev.shunt.cluster.log`. That shows the design, but only a test enforces it, and every import changes.
2. Maven modules, with the packages as they are. The compiler enforces the order and each module's libraries.
3. Java modules as well, for exported packages. Jackson reads private fields of some 170 types, and tests of one package lie in
   several modules, so most packages would have to be opened again.

**Choice.** The second; the others were not built. Its price is that a module's public face is still all its public classes.
`ArchitectureTest` keeps the order of packages within a module.

Each test went to the lowest module that has all that it imports. **We had expected the planner's tests to land in `plan`.** Most
are in `engine`, since they run each plan and compare the rows. They first landed in `cluster`, only because they encode plans with
a class that lay in `transport`; it is now the package `codec`.

**Procedures.** A command was a string, and its request, reply and role were a comment and an annotation. Each is now one
`Procedure` constant, so a caller and its handler cannot disagree. The change found one that did: the client sent `cancel` the
request of `watch`, which worked because their JSON happened to overlap.

**Libraries in place of our code.**
- **The calendar** was our own arithmetic, "since java.time allocates". [Measured again](spikes/calendar) on a busy machine, by CPU time,
  `date_trunc('month')` took 14-23 ns by ours and 12-16 ns by `LocalDate`, and neither allocated. Ours is gone.
- **Log rotation** stays ours, at 46 lines. It bounds the file that the JVM itself writes to, crash messages included. A logging
  library rotates only what is logged through it, so we would have had two files and one of them unbounded. Under systemd or in a
  container, neither is used.
