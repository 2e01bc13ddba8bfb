# X3: Any local account could abort a node or exhaust its memory through the metrics port

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Connections behind one slow request used up the descriptors. A request of 1 GiB was kept in memory.
- **Cause:** cpp-httplib 0.11 bounds neither its queue, nor a request line, nor a chunked body. A link worker opened its descriptors on demand, which throws during a shortage.
- **Fix:** A small server keeps the newest 32 connections, each for 30 s and 16 KiB. Link workers open their descriptors at start-up, and handshakes on the link port take at most a quarter of the limit.
- **Test:** tests/test_metrics_port.py.
