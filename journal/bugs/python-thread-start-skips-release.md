# A failed thread start skipped `on_released`

**Found by** two independent testers (models), in 0.4.0: at a limit on threads, and with `atexit.register(client.close)` on Python 3.12.1, which starts no thread at exit.

**Symptom.** One shard moved without `on_released`. The others stayed `stuck`, and the exit hung.

**Cause.** Idle threads ended after 10 s. The exception of the next `Thread.start` counted as the callback's end, the thread stayed in the pool's set, and the pool's timer was not set again.

**Fix.** Each pool keeps one thread until the close. A failed start is logged once and retried every 10 ms. `on_lost` uses the pool of the releases.

**Cost.** Two more idle threads per blocking client. While no thread can start, releases run one at a time.

**Tests.** `test_releases.py`: `test_release_needs_no_new_thread_while_other_callbacks_block`, `test_pool_grows_again_after_a_failed_thread_start`.
