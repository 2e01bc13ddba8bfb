# H12: A node with a pending `floe_write` used freed memory at its exit

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** After SIGTERM the node spun in `EventLoop::cancel`.
- **Cause:** The queued callbacks were destroyed after the table of timers, and they own coroutines that cancel timers.
- **Fix:** The destructor shuts the context down while every member exists.
- **Test:** src/linux/event_loop_test.cc.
