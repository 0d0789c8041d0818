# Finding the tests that fail now and then

**Problem.** CI refused three of four submissions, each for one test that usually passes. The last had passed the whole suite four times from a fresh clone. Its test
[failed one run in six](../bugs/unanswered-grant-stream-in-test.md).

| Method | Runs of one test per minute | What it finds |
|---|---|---|
| The whole suite | 0.06 | Only a test that fails in most runs |
| One test, repeated in one JVM | About 1,500 for that test | Its cause within a minute, but only once it is a suspect |
| **All classes of a module, repeated in random order** | 0.1 to 10 | Unseeded randomness, and dependence on an earlier class |
| **The same, while an agent pauses threads at random method entries for up to 30 ms** | Slightly fewer | Races between threads |

The last two ran on oversubscribed cores. The runner and the agent are 50 lines together, on JUnit's launcher and the JDK's class file API, and are not part of the project.

**A wrong guess.** The failed test has real threads, so a race was the first suspect. The cause was an unseeded retry delay, and the agent was not needed to show it.

**A false alarm.** With assertions enabled in the JDK too, its HTTP client rejects the trailers that etcd's own gateway sends. Maven enables them only for the class path.
