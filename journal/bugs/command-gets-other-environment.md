# The command of `elect` got another `JAVA_HOME`

**Found by** an independent tester (a model).

**Symptom.** A Java 17 job under `elect` started with JDK 25, and an exported variable `root` held the installation's directory.

**Cause.** The launcher exports `JAVA_HOME`, and an assignment to a variable that the caller has exported changes the environment too.

**Fix.** Before it starts the JVM, the launcher compares its variables with its initial environment and restores each one that differs.
A list of names would have missed `JDK_VERSION`, `SHELLOPTS` and every later variable.

**Failed attempt.** The first fix removed a `JAVA_HOME` that the launcher had not changed, as an independent tester (a model) found.
`ElectTest.commandKeepsTheJavaHomeOfTheLauncherAndGetsNoOtherDescriptor` covers that.

**Test.** `ElectTest.commandGetsTheEnvironmentOfTheCaller` failed without the fix.

**Cost.** One exec of `env` per command.
