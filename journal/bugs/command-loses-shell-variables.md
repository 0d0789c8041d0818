# The command of `elect` lost `IFS`, `PS1` and `RANDOM`

**Found by:** An independent tester (a model).

**Symptom.** These exported variables reached the command with other values, or not at all.

**Cause.** The launcher restored them, but two more shells run between the JVM and the command, and bash resets them when it starts. The launcher also took a
removed variable for an empty one.

**Fix.** `Reaper` copies them under other names, and the last shell restores them. The list comes from exporting each of bash's variables in turn.
bash still controls the read-only `PPID` and `BASH_VERSINFO`, and corrects an invalid `PWD` or `OLDPWD`.

**Test.** `ElectTest.commandGetsTheVariablesThatBashResets` failed without the fix.

**Cost.** None measured.
