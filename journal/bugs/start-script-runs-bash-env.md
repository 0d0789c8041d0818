# The start script of a guarded command ran the caller's BASH_ENV

**Found by** an independent tester (a model), by reading.

**Symptom.** The file ran in the shell that becomes the command, before the watchdog existed, and wrote to the command's output. The watchdog and the reaper ignored it already, and `ENV` has no effect.

**Cause.** That shell gets the command's environment.

**Fix.** It receives `BASH_ENV` under another name and restores it before `exec`. It also gets `--norc`, like the reaper.

**Rejected.** `bash -p` would replace an exported `SHELLOPTS`. By reading, an exported function named like a builtin, such as `kill`, therefore still reaches the script.

**Test.** `ElectTest.startupFileOfTheCallerDoesNotRunInTheStartScript` failed without the fix. `continueSignalDoesNotStartAnUnguardedCommand` paused the shell through `BASH_ENV`; it now uses a wrapper in `PATH`, with the same assertions.

**Cost.** None.
