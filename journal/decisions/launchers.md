# Launchers and start-up time

## Building on demand

The launchers must rebuild after an edit, stay fast otherwise, work in a copy on an offline machine, and not break the
nodes of a running test.

| Option | Result |
|---|---|
| Run from the modules' `target/` | Rejected without a trial. A rebuild replaces jars under running JVMs, and Maven would consider classes that were compiled without Error Prone up to date in `bin/test`. |
| Compare timestamps | Rejected without a trial: a copy changes them. |
| Hash the sources, build in a private copy, publish the jars under the hash | Chosen. The check took about 45 ms on a heavily loaded machine. A JVM inherits a shared `flock` on its build, so unused builds can be deleted. |

## Start-up of client commands

`get` against a local cluster, mean of 5 runs, three alternating rounds. Other work kept the load average of the 32-core
machine above 150, so only the ratios are meaningful.

| JVM | Wall time, s | CPU time, s |
|---|---|---|
| C1 and Serial GC, the JDK's default archive | 1.54 to 1.59 | 1.50 to 1.59 |
| With an ahead-of-time cache (`-XX:AOTCache`) | 1.16 to 1.20 | 1.17 to 1.27 |
| With a static class data archive (`-Xshare:dump`) | 1.10 to 1.11 | 1.02 to 1.08 |

I expected the ahead-of-time cache to win. Its class loading log showed picocli still coming from its jar, probably
because of picocli's Java 5 class files. The static archive is the choice. Its training run executes real commands
against a private node, and adds about 10 s of CPU time to a build. Only the named subcommand is registered with
picocli; that was not measured by itself.

Picocli was missing from the static archive too, which I noticed only much later: the class list's `@` lines link its classes, and
the JVM skips old classes that are linked. The launcher now deletes those lines, which leaves 32 skipped classes instead of 168. For a
node's recovery, an ahead-of-time cache again saved no CPU time (3.9 and 4.3 s against 3.7 and 4.3).

## Locale

The JVM decodes arguments in the locale's encoding. The launcher first replaced only `C` and `POSIX`, but a locale that is not
installed behaves like `C`: `elect münchen` then led an election of another name. Asking `locale charmap` costs a process and still
lets equal bytes mean different names. The JVM now always runs in `C.UTF-8`, refuses an argument that it could not decode, and
gives a command the caller's locale back.
